package dev.reprise.effects.code;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.reprise.effects.Confined;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Judges from their files whether the classes that a loader has loaded could stand for fresh ones,
 * given that their static fields still hold what their initializers put there. For that, running
 * those initializers again must be sure to give the same, and to do nothing else.
 */
final class ReuseCheck {
  /** Calls that are harmless, but may give another result each time, or run code not named. */
  private static final Pattern VARIES =
      Pattern.compile(
          "java/.*\\.(now|currentTimeMillis|nanoTime|getenv|random\\w*|shuffle|identityHashCode)"
              + "|java/(lang/(Thread|Runtime)|time/(Clock|InstantSource)|security/.*"
              + "|util/(Date|\\w*Calendar.*|.*Random.*|ServiceLoader.*|ResourceBundle))\\.[^.]*"
              + "|javax/crypto/.*"
              // A parser takes the name of a file, and a document can name another.
              + "|javax/xml/(?!namespace/).*|org/(w3c/dom|xml/sax)/.*");

  /** Calls that leave code running on the JDK's threads, or that make classes out of sight. */
  private static final Pattern ESCAPES =
      Pattern.compile(
          "java/(util/concurrent/(CompletableFuture|CompletionStage|ForkJoin\\w+|Recursive\\w+"
              + "|CountedCompleter|SubmissionPublisher)|lang/ref/Cleaner|net/http/HttpClient"
              + "|nio/channels/Asynchronous\\w+|lang/invoke/\\w*CallSite)\\..*"
              + "|java/.*\\.parallel\\w*|java/lang/invoke/MethodHandles\\$Lookup\\.define\\w+");

  private final ClassFiles files;
  private final Queue<String> unjudged = new ConcurrentLinkedQueue<>();

  /** The methods that an initializer may run, and those of them that have yet to be read. */
  private final Set<MethodModel> reached = new HashSet<>();

  private final Queue<MethodModel> unread = new ArrayDeque<>();
  private boolean passed = true;

  ReuseCheck(ClassLoader loader) {
    files = new ClassFiles(loader);
  }

  void loaded(String name) {
    unjudged.add(name.replace('.', '/'));
  }

  /** Whether all the classes so far pass. Each is read only once. */
  synchronized boolean passes() {
    for (String name; passed && (name = unjudged.poll()) != null; ) {
      ClassModel model = files.find(name);
      passed = model != null && hidesNoState(model);
      reach(name, method -> method.methodName().equalsString(CLASS_INIT_NAME));
      for (MethodModel method; passed && (method = unread.poll()) != null; ) {
        passed = calls(method).allMatch(this::follow);
      }
    }
    return passed;
  }

  private static boolean hidesNoState(ClassModel model) {
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member && ESCAPES.matcher(nameOf(member)).matches()) {
        return false;
      }
    }
    return model.fields().stream().noneMatch(ReuseCheck::isStaticVariable)
        && model.methods().stream().noneMatch(ReuseCheck::isUnwatched);
  }

  private static boolean isStaticVariable(FieldModel field) {
    return field.flags().has(AccessFlag.STATIC) && !field.flags().has(AccessFlag.FINAL);
  }

  /** Rewriting may take an initializer past the length that {@link Initializers} can enclose. */
  private static boolean isUnwatched(MethodModel method) {
    return method.flags().has(AccessFlag.NATIVE)
        || (method.methodName().equalsString(CLASS_INIT_NAME)
            && method.code().orElse(null) instanceof CodeAttribute body
            && body.codeLength() > MethodBodies.LONGEST / 8);
  }

  private static Stream<MemberRefEntry> calls(MethodModel method) {
    return method.code().stream().flatMap(CodeModel::elementStream).flatMap(ReuseCheck::targets);
  }

  private static Stream<MemberRefEntry> targets(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call -> Stream.of(call.method());
      case InvokeDynamicInstruction site ->
          site.invokedynamic().bootstrap().arguments().stream()
              .filter(MethodHandleEntry.class::isInstance)
              .map(it -> ((MethodHandleEntry) it).reference())
              .filter(it -> !(it instanceof FieldRefEntry));
      default -> Stream.empty();
    };
  }

  /**
   * Says whether an initializer may make a call. Any method of an object that it makes counts as
   * called, so virtual calls need not be resolved.
   */
  private boolean follow(MemberRefEntry call) {
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue();
    reach(
        owner,
        name.equals(INIT_NAME)
            ? method -> !method.flags().has(AccessFlag.STATIC)
            : method -> method.methodName().equalsString(name));
    return Confined.allows(owner, name + call.type().stringValue())
        && !VARIES.matcher(nameOf(call)).matches();
  }

  /** Notes some methods of a class and of its supertypes, as far as those are the pipeline's. */
  private void reach(String type, Predicate<MethodModel> which) {
    ClassModel model = files.find(type);
    if (model != null) {
      List<MethodModel> methods = model.methods().stream().filter(which).toList();
      methods.stream().filter(reached::add).forEach(unread::add);
      Stream.concat(model.superclass().stream(), model.interfaces().stream())
          .forEach(above -> reach(above.asInternalName(), which));
    }
  }

  private static String nameOf(MemberRefEntry member) {
    return member.owner().asInternalName() + "." + member.name().stringValue();
  }
}
