package dev.reprise.effects.code;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What stops code from replaying and can't be redirected, with the calls that give it away. */
public enum Hazard {
  MUTABLE_STATE(
      "keep it in the key's state, since a snapshot holds nothing else",
      "java/lang/(Inheritable)?ThreadLocal\\.(get|set)"),
  THREADS(
      "do the work on the function's own thread, or in a lookup's client",
      "java/lang/Thread\\.(start|startVirtualThread|ofVirtual|ofPlatform|threadId|getName)"
          + "|java/util/Timer\\..*|java/util/.*\\.parallel(Stream|Sort|Prefix|SetAll)?"
          + "|java/util/concurrent/(\\w*(Executor\\w*|ForkJoin\\w+)\\.(submit|execute|invoke\\w*"
          + "|schedule\\w*|fork)|Complet\\w+\\.\\w+Async|StructuredTaskScope\\.fork)"),
  IO(
      "ask through pipeline.lookup, which is recorded; pack a fixed file into the jar",
      "java/io/(File(Input|Output)Stream|FileReader|FileWriter|RandomAccessFile)\\.<init>"
          + "|java/io/File\\.(exists|is(File|Directory)|length|list\\w*|lastModified|delete|mkdirs?)"
          + "|java/util/(zip/ZipFile|jar/JarFile)\\.<init>"
          + "|java/util/Scanner\\.<init>\\(Ljava/(io/File|nio/file/Path);.*"
          + "|(javax/xml|org/xml/sax)/.*\\.parse\\(Ljava/(io/File|lang/String);.*"
          + "|java/nio/file/Files\\..*|java/nio/channels/\\w+Channel\\.open"
          + "|java/net/(\\w*Socket\\.(<init>|connect)|URL\\.open\\w+|InetAddress\\.get(All)?(ByName"
          + "|LocalHost)|http/HttpClient\\.send\\w*)|javax?/sql/\\w+\\.(getConnection|execute\\w*)"
          + "|java/lang/(ProcessBuilder\\.start|Runtime\\.exec|foreign/Linker\\..*)"
          + "|okhttp3/Call\\..*|org/apache/(hc|http)/.*Client\\.execute|io/grpc/stub/.*"
          + "|redis/clients/jedis/\\w*Jedis\\w*\\.[a-z].*|io/lettuce/core/api/.*"
          + "|software/amazon/awssdk/services/\\w+/\\w+Client\\.(?!builder|create).*"
          + "|org/apache/kafka/clients/.*\\.(send|poll)"),
  ENVIRONMENT(
      "pass it with --set and read it with pipeline.parameter, which is recorded",
      "java/lang/(System\\.(getenv|getPropert\\w+|lineSeparator)|Boolean\\.getBoolean"
          + "|Integer\\.getInteger|Long\\.getLong|ProcessHandle\\.current|management/.*"
          + "|Runtime\\.(availableProcessors|version|\\w+Memory))"
          + "|java/(util/Date\\.(toString|get(Year|Month|Date|Day|Hours))"
          + "|sql/(Date|Time|Timestamp)\\.(valueOf|toLocal\\w+))"),
  CLOCK(
      "use Instant.now() or System.currentTimeMillis() while handling an event",
      "java/lang/System\\.nanoTime"),
  RANDOM(
      "use new Random() or UUID.randomUUID() while handling an event; ask a lookup for secrets",
      "java/security/SecureRandom\\.(<init>|getInstance\\w*)"
          + "|java/util/random/RandomGenerator(Factory\\.create|\\.of)"),
  ORDER(
      "sort it, or use a list, LinkedHashMap, TreeMap or EnumMap; hash an enum's name",
      "java/lang/(System\\.identityHashCode"
          + "|Class\\.get(Declared)?(Fields|Methods|Constructors))"),
  MEMORY(
      "hold it strongly, and let errors stop the task: memory and stacks differ on each run",
      "java/lang/ref/(Weak|Soft)?Reference\\.get|java/util/WeakHashMap\\.<init>"),
  STACK_TRACE(
      "keep stack traces out of outputs and state: their frames differ in a replay",
      "[\\w/$]+\\.getStackTrace|java/lang/StackWalker\\.walk");

  final String remedy;
  private final Pattern calls;

  Hazard(String remedy, String calls) {
    this.remedy = remedy;
    this.calls = Pattern.compile(calls);
  }

  /** The hazard of a method, given as {@code java/lang/System.nanoTime}. */
  static @Nullable Hazard ofCalling(String method, String descriptor) {
    for (Hazard hazard : values()) {
      if (hazard.calls.matcher(method).matches()
          || hazard.calls.matcher(method + descriptor).matches()) {
        return hazard;
      }
    }
    return null;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
