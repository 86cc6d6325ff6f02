package dev.reprise.effects.code;

import static dev.reprise.effects.code.MethodBodies.callAsCaller;
import static dev.reprise.effects.code.Redirects.AS_IS;
import static dev.reprise.effects.code.Redirects.STRING;
import static dev.reprise.effects.code.Redirects.own;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.reprise.effects.OwnThreads;
import dev.reprise.effects.Polled;
import dev.reprise.effects.code.Redirects.Redirect;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.regex.Pattern;

/** The redirects that let a node stop what a pipeline has started in the JDK. */
final class Stoppables {
  private static final String TEXT = "Ljava/lang/CharSequence;";
  private static final String PATTERN = "util/regex/Pattern";

  private static final Pattern ADDERS =
      Pattern.compile("java/(util/.*\\.(add|put|offer|push)\\w*|lang/StringBu\\w+\\.append)");

  private Stoppables() {}

  /**
   * Whether a reference such as {@code seen::add} needs a method of the pipeline's to poll in. The
   * JDK may call it in a loop that runs no other code.
   */
  static boolean adds(MethodHandleEntry target) {
    MemberRefEntry method = target.reference();
    return ADDERS.matcher(method.owner().asInternalName() + "." + method.name()).matches();
  }

  static void addTo(RedirectTable all) {
    threads(all);
    patterns(all);
    collectors(all);
    String ranges = "util/stream/IntStream util/stream/LongStream";
    all.add(ranges, "range rangeClosed", "*", own(Polled.class));
    Redirect generated =
        (call, code) -> {
          AS_IS.emit(call, code);
          ClassDesc stream = call.type().returnType();
          callAsCaller(code, Polled.class, "values", MethodTypeDesc.of(stream, stream));
        };
    all.add(
        ranges + " util/stream/DoubleStream util/stream/Stream",
        "generate iterate",
        "*",
        generated);
    all.add(
        "util/Random util/SplittableRandom util/random/RandomGenerator",
        "ints longs doubles",
        "*",
        generated);
  }

  private static void collectors(RedirectTable all) {
    String collector = "Ljava/util/stream/Collector;";
    String consumer = "Ljava/util/function/BiConsumer;";
    all.add(
        "util/stream/Stream",
        "collect",
        collector,
        (call, code) -> AS_IS.emit(call, polled(code, "collector", collector)));
    all.add(
        "util/stream/Stream",
        "collect",
        "Ljava/util/function/Supplier;" + consumer + consumer,
        (call, code) -> AS_IS.emit(call, polled(code.swap(), "accumulator", consumer).swap()));
  }

  private static void threads(RedirectTable all) {
    Redirect made = noting("made");
    all.add(
        "lang/Thread util/Timer util/concurrent/ThreadPoolExecutor util/concurrent/ForkJoinPool"
            + " util/concurrent/ScheduledThreadPoolExecutor",
        "<init>",
        "*",
        made);
    all.add("lang/Thread", "startVirtualThread", "*", made);
    all.add(
        "lang/Thread$Builder lang/Thread$Builder$OfPlatform lang/Thread$Builder$OfVirtual",
        "start unstarted",
        "*",
        made);
    all.add("util/concurrent/ThreadFactory", "newThread", "*", made);
    all.add(
        "util/concurrent/Executors",
        "newFixedThreadPool newCachedThreadPool newSingleThreadExecutor newScheduledThreadPool"
            + " newWorkStealingPool newThreadPerTaskExecutor newVirtualThreadPerTaskExecutor",
        "*",
        made);
    all.add(
        "util/concurrent/Executors",
        "newSingleThreadScheduledExecutor",
        "*",
        noting("madeWrapped"));
  }

  /** Makes the call as it is, and shows a helper what it made. */
  private static Redirect noting(String helper) {
    return (call, code) -> {
      AS_IS.emit(call, code);
      callAsCaller(
          call.leavesResult() ? code.dup() : code.aload(0),
          OwnThreads.class,
          helper,
          MethodTypeDesc.of(CD_void, CD_Object));
    };
  }

  private static void patterns(RedirectTable all) {
    Redirect lastArgument = (call, code) -> AS_IS.emit(call, polled(code));
    all.add(PATTERN, "matcher split splitAsStream", TEXT, lastArgument);
    all.add(PATTERN, "matches", STRING + TEXT, lastArgument);
    all.add("util/regex/Matcher", "reset", TEXT, lastArgument);
    all.add(
        PATTERN, "split", TEXT + "I", (call, code) -> AS_IS.emit(call, polled(code.swap()).swap()));
    all.add(PATTERN, "asPredicate asMatchPredicate", "", own(Polled.class));
    all.add("lang/String", "matches", STRING, ofString(""));
    all.add("lang/String", "replaceAll replaceFirst", STRING + STRING, ofString("^\uffff"));
    all.add("lang/String", "split", "*", ofString("\uffff"));
  }

  private static CodeBuilder polled(CodeBuilder code) {
    return polled(code, "text", TEXT);
  }

  /** Replaces the value on top of the stack with one that polls. */
  private static CodeBuilder polled(CodeBuilder code, String helper, String descriptor) {
    ClassDesc type = ClassDesc.ofDescriptor(descriptor);
    callAsCaller(code, Polled.class, helper, MethodTypeDesc.of(type, type));
    return code;
  }

  /**
   * First makes the call itself, with a pattern that is over at once. So a null string throws the
   * JVM's own exception, which names the variable and which recorded crashes have.
   */
  private static Redirect ofString(String quick) {
    return (call, code) -> {
      MethodBodies.copyReceiver(code, call.type().parameterCount());
      for (ClassDesc parameter : call.type().parameterList()) {
        code.loadConstant(parameter.isPrimitive() ? Integer.valueOf(1) : quick);
      }
      AS_IS.emit(call, code);
      own(Polled.class).emit(call, code.pop());
    };
  }
}
