# An exit by reflection ends the node

**Fixed.** The test is `ReflectedExitsTest`.

**Found** as what [an earlier fix](exception-without-text-kills-nodes.md) left.

**How it showed.** A function called `System.exit` through `Method.invoke`. Its node ended, and so its neighbours restarted.

**Cause.** The loader redirects only the calls that a class names.

**Fix.** Each `Method.invoke`, and each lookup or binding of a method handle, first swaps an exit for the one that throws. The call stays in its own class, since the JDK checks the caller's access.

**Cost.** More classes are rewritten as they load, and a reflected call compares two classes. That was not measured.

**What is left.** The JDK's own classes are not rewritten, so it can still be made to exit, as by `java.beans.Statement`, and so can native code. Only a process for each pipeline would end that.
