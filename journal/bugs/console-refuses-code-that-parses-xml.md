# The console refused code that parses XML

**Found by** a tester of [an earlier fix](console-repeats-side-effects.md), a model. That fix caused it.

**How it showed.** The console showed no history of a key whose code parses a string of XML.

**Cause.** Confined code could call nothing in `javax.xml`, since a parser fetches what a document names and a transformer writes files.

**Fix.** The XML packages are allowed, but for the calls that name a file to write and those that compile a stylesheet. A connection that a parser opens is refused as it asks the JVM for a proxy (`XmlFetches`).
A parser may read a file, which changes nothing. Other parts of the JDK that only compute are allowed too: geometry, X.500 and LDAP names, cookies, and literal addresses.

**Test.** `ConfinedXmlTest` failed first with `expected: "scan" but was: "...Confined$Refused: javax.xml.transform.TransformerFactory.newInstance is not allowed in a sample"`. It also holds that a server of the test's
gets no request from five kinds of parser.

**What failed on the way.** Nothing that was built. The property `javax.xml.accessExternalDTD` can be overruled by the code, and gives an exception that it may catch and then go on to a wrong state.

**What remains.** Code that runs XSLT or checks XML signatures is still refused, and `trace` shows its history.

**Cost.** A JVM with confined code walks the stack for each new connection. Not measured.
