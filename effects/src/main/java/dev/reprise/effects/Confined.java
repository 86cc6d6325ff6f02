package dev.reprise.effects;

import java.io.File;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Member;
import java.net.URL;
import java.nio.file.OpenOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Keeps code that is run again from changing anything outside its process. Such code may call only
 * the parts of the JDK that are known to compute and nothing more, so a way out that nobody thought
 * of is closed. It guards against accidents, not against code that means to escape.
 */
public final class Confined {
  /** Thrown in place of the call. */
  public static final class Refused extends Error {
    private static final long serialVersionUID = 1;

    Refused(String call) {
      super(call + " is not allowed in a sample");
    }
  }

  private static final Set<String> JDK_PACKAGES =
      ModuleLayer.boot().modules().stream()
          .flatMap(module -> module.getPackages().stream())
          .map(name -> name.replace('.', '/'))
          .collect(Collectors.toUnmodifiableSet());

  private static final Pattern COMPUTES =
      Pattern.compile(
          "(java/lang/((annotation|classfile(/\\w+)?|constant|invoke|ref|reflect|runtime)/)?[\\w$]+"
              + "|java/(util|time|math|text|security|nio/charset)/[\\w/$]+|javax/crypto/[\\w/$]+"
              + "|java/(io|nio)/[\\w$]+|java/nio/file/Paths?|java/sql/(Date|Time|Timestamp)"
              + "|java/net/(URI|URL|URLEncoder|URLDecoder|IDN|http/Http\\w+\\$\\w+)"
              + "|javax/xml/((?!crypto/)[\\w/]+/)?[\\w$]+|org/(w3c/dom|xml/sax)/[\\w/$]+"
              + "|java/awt/(geom/[\\w$]+|Point|Polygon|Rectangle|Shape)|java/net/HttpCookie"
              + "|javax/(security/auth/x500/\\w+|naming/ldap/(LdapName|Rdn))"
              + "|java/beans/(Introspector|BeanInfo|\\w+Descriptor|PropertyChange\\w+"
              + "|ConstructorProperties|Transient)"
              + "|sun/misc/Unsafe|[\\w/$]+(Exception|Error))\\..*"
              + "|java/net/Inet\\d?Address\\.(ofLiteral|get(ByAddress|Address|HostAddress)"
              + "|is\\w+Address)\\(.*"
              + "|java/net/http/Http(Client|Request)\\.new(Builder|HttpClient)\\(.*");

  /** What reaches out among those, or runs code that has not been rewritten. */
  private static final Pattern REACHES_OUT =
      Pattern.compile(
          "(java/lang/(Process[\\w$]*|ModuleLayer[\\w$]*)"
              + "|java/io/(File|File(Input|Output)Stream|FileReader|FileWriter|RandomAccessFile"
              + "|Console)|java/security/SecureClassLoader"
              + "|java/util/((prefs|spi)/[\\w$]+|logging/(FileHandler|SocketHandler|LogManager)))\\..*"
              + "|java/lang/(Runtime|System)\\.(exec|load\\w*|inheritedChannel)\\(.*"
              + "|java/(lang/ClassLoader|util/zip/ZipFile|util/jar/JarFile)\\.<init>.*"
              + "|(?!java/nio/file/Path\\.).*\\(.*Ljava/nio/file/Path;.*\\).*|java/nio/file/Path\\.toRealPath.*"
              + "|javax/xml/transform/[\\w/]+Factory\\.new\\w+\\(Ljavax/.*"
              + "|javax/xml/transform/[\\w/]+Factory\\.newTemplatesHandler.*"
              + "|javax/xml/transform/[\\w/]*(Result|TransformerHandler)\\.setSystemId.*"
              + "|javax/xml/transform/stream/StreamResult\\.<init>\\(Ljava/lang/String;.*"
              + "|org/w3c/dom/ls/(LSSerializer\\.writeToURI|LSOutput\\.setSystemId).*"
              + "|java/lang/invoke/MethodHandles\\$Lookup\\.(define\\w+|bind)\\(.*"
              + "|java/(io/Print(Stream|Writer)|util/Formatter)\\.<init>\\(Ljava/lang/String;.*"
              + "|.*\\(.*Ljava/io/File;.*\\).*|java/net/URL\\.(open\\w+|getContent)\\(.*");

  /** Calls whose target is known only when they are made. */
  private static final Pattern REFLECTS =
      Pattern.compile(
          "java/lang/(Class|reflect/(Method|Constructor))\\.(invoke|newInstance)\\(.*"
              + "|java/lang/invoke/MethodHandles\\$Lookup\\."
              + "(find(Static|Virtual|Special|Constructor)|unreflect(Special|Constructor)?)\\(.*");

  /** By name, as in {@code java.io.File.exists}. A connection can be had only for a local file. */
  private static final Pattern ONLY_READS =
      Pattern.compile(
          "java\\.io\\.File\\.(<init>|(get|is|can|list|to)\\w*|exists|length|lastModified"
              + "|equals|hashCode|compareTo)"
              + "|java\\.(io\\.(FileInputStream|FileReader)|util\\.(Scanner|jar\\.JarFile))\\..*"
              + "|java\\.nio\\.file\\.Files\\.((read|is)\\w+|lines|newInputStream|newBufferedReader"
              + "|exists|notExists|size|list|walk|find|getLastModifiedTime)"
              + "|java\\.nio\\.file\\.(FileSystems\\.getDefault|FileSystem\\.get(Path|Separator))"
              + "|java\\.net\\.(Inet\\d?Address|NetworkInterface)\\.(get\\w+|is(Up|Loopback)|toString)"
              + "|java\\.net\\.(Jar)?URLConnection\\.(get\\w+|setUseCaches|connect)"
              + "|java\\.lang\\.(ProcessHandle\\.(current|pid)|management\\.\\w+\\.get\\w+)");

  /** Also where a jar has moved it into another package. */
  private static final Pattern LOGGER =
      Pattern.compile("\\b(org\\.apache\\.(logging\\.)?log4j|ch\\.qos\\.logback|org\\.slf4j)\\.");

  /** What else a command that a user runs may call: it changes nothing outside the process. */
  private static final Pattern STAYS_IN_PROCESS =
      Pattern.compile(
          "java\\.util\\.zip\\.ZipFile\\.<init>"
              + "|java\\.util\\.logging\\.LogManager\\.get\\w+|java\\.nio\\.file\\.Path\\.toRealPath"
              + "|java\\.nio\\.(channels\\.Channels|file\\.attribute\\.(BasicFileAttributes|FileTime))\\..*"
              + "|jdk\\.internal\\.misc\\.Unsafe\\..*|jdk\\.jfr\\.(Event\\..*|FlightRecorder\\.isAvailable)"
              + "|java\\.lang\\.foreign\\.(Arena|Memory(Segment|Layout)|ValueLayout[\\w$]*)\\..*"
              // Opening a file is what is checked.
              + "|java\\.(io\\.(File(OutputStream|Writer)|RandomAccessFile)"
              + "|nio\\.channels\\.(File|SeekableByte)Channel)\\.(?!open)\\w+"
              + "|java\\.nio\\.channels\\.(Readable|Writable)ByteChannel\\.\\w+"
              + "|java\\.nio\\.file\\.(DirectoryStream|SimpleFileVisitor|PathMatcher)\\..*"
              + "|java\\.nio\\.file\\.Files\\.(newDirectoryStream|walkFileTree|mismatch"
              + "|probeContentType|get\\w*(Attribute|Owner|Permissions))"
              + "|java\\.(net\\.(InetSocketAddress|Proxy|http\\.Http(Request|Headers))|sql\\.JDBCType)\\..*"
              + "|javax\\.net\\.ssl\\.(SSL(Context|Parameters)|(Key|Trust)ManagerFactory)\\..*"
              + "|javax\\.xml\\.parsers\\.\\w+\\.parse"
              + "|java\\.lang\\.management\\..*|javax\\.management\\.(openmbean\\.)?[\\w$]+\\.[\\w<>]+");

  /** Calls that touch no file but those in their operands. */
  private static final Pattern TAKES_FILES =
      Pattern.compile(
          "java\\.(io\\.File|nio\\.file\\.Files)\\.\\w+|java\\.nio\\.channels\\.FileChannel\\.open"
              + "|java\\.io\\.(File(OutputStream|Writer)|RandomAccessFile|Print(Stream|Writer))\\.<init>");

  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** How all the code of a process is confined. */
  record Policy(boolean mayRead, Consumer<String> onRefusal) {}

  private static volatile @Nullable Policy ofProcess;

  private static final ScopedValue<Boolean> QUIET = ScopedValue.newInstance();

  private static final ScopedValue<Policy> OF_ACTION = ScopedValue.newInstance();

  private Confined() {}

  /** Confines all code that this process loads from now on, and hears of each call it refuses. */
  public static void always(Consumer<String> onRefusal) {
    ofProcess = new Policy(false, onRefusal);
  }

  /**
   * As {@link #always}, but the code may read this machine's files, ask about the machine, and
   * write temporary files of its own.
   */
  public static void alwaysToReading(Consumer<String> onRefusal) {
    ofProcess = new Policy(true, onRefusal);
  }

  /** As {@link #alwaysToReading}, for just the code whose loaders an action makes. */
  public static <T, X extends Throwable> T toReading(
      Consumer<String> onRefusal, ScopedValue.CallableOp<T, X> action) throws X {
    return ScopedValue.where(OF_ACTION, new Policy(true, onRefusal)).call(action);
  }

  /**
   * Runs an action that can do without the code that it loads. A refusal of that code only throws
   * {@link Refused}, and the process does not hear of it.
   */
  public static <T, X extends Throwable> T quietly(ScopedValue.CallableOp<T, X> action) throws X {
    return ScopedValue.where(QUIET, true).call(action);
  }

  /**
   * Confines a loader's code if it asks for that, or if the whole process is confined. Only a
   * loader that has asked is left to deal with its own refusals.
   *
   * @return whether the loader must check its classes' calls
   */
  public static boolean confine(Compartment code, boolean asked) {
    Policy policy = asked ? null : OF_ACTION.isBound() ? OF_ACTION.get() : ofProcess;
    code.policy = policy != null && QUIET.isBound() ? new Policy(policy.mayRead, _ -> {}) : policy;
    code.confined = asked || code.policy != null;
    if (code.confined) {
      XmlFetches.watch();
    }
    return code.confined;
  }

  /** The lines of a pipeline's own jar that this thread is in, innermost first. */
  public static List<String> callers() {
    return STACK.walk(frames ->
        frames
            .filter(it -> it.getDeclaringClass().getClassLoader() instanceof Compartment.Owner)
            .map(it ->
                "%s.%s(%s:%s)"
                    .formatted(
                        it.getClassName(),
                        it.getMethodName(),
                        it.getFileName(),
                        it.getLineNumber()))
            .toList());
  }

  /** From now on, the checks in the code's classes let every call through. */
  public static void release(Compartment code) {
    code.confined = false;
  }

  private static boolean isReleased(Lookup caller) {
    return !Compartment.holding(caller).confined;
  }

  /**
   * Lets the loggers of confined code read files and ask about the machine. Other code may not,
   * since a node's files may be different ones, and may decide its keys.
   */
  public static void allowReading(Compartment code) {
    code.mayRead = true;
  }

  private static boolean mayRead(Lookup caller) {
    Compartment code = Compartment.of(caller);
    return readsFreely(code)
        || (code.mayRead && LOGGER.matcher(caller.lookupClass().getName()).find());
  }

  private static boolean readsFreely(Compartment code) {
    Policy policy = code.policy;
    return policy != null && policy.mayRead;
  }

  /** Takes a method as in {@code java/lang/Math.abs(I)I}. */
  public static boolean allows(String owner, String method) {
    String call = owner + "." + method;
    return !JDK_PACKAGES.contains(owner.substring(0, Math.max(0, owner.lastIndexOf('/'))))
        || (COMPUTES.matcher(call).matches()
            && !REACHES_OUT.matcher(call).matches()
            && !reflects(owner, method));
  }

  public static boolean reflects(String owner, String method) {
    return REFLECTS.matcher(owner + "." + method).matches();
  }

  /** Throws, unless the call only reads and the code may. */
  public static void refuse(String call, Lookup caller) {
    if (isReleased(caller)) {
      return;
    }
    Compartment code = Compartment.of(caller);
    boolean harmless =
        (mayRead(caller) && ONLY_READS.matcher(call).matches())
            || (readsFreely(code) && STAYS_IN_PROCESS.matcher(call).matches());
    // A call that names a subclass as its owner is never checked.
    boolean extendsFile =
        call.equals("java.io.File.<init>") && File.class.isAssignableFrom(caller.lookupClass());
    if (!harmless || extendsFile) {
      refuse(call, code);
    }
  }

  /** Whether a method, named as for {@link #refuse}, needs {@link #checkFiles} in its place. */
  public static boolean takesFiles(String call) {
    return TAKES_FILES.matcher(call).matches() && !ONLY_READS.matcher(call).matches();
  }

  public static boolean makesTemporary(String call) {
    return OwnFiles.makesTemporary(call);
  }

  /** As {@link #refuse}, but a user's command lets code do as it likes with its temporary files. */
  public static void checkFiles(String call, @Nullable Object[] operands, Lookup caller) {
    Compartment code = Compartment.holding(caller);
    if (!readsFreely(code) || !code.files.covers(call, operands)) {
      refuse(call, caller);
    }
  }

  public static void noteTemporary(Object made, Lookup caller) {
    Compartment code = Compartment.holding(caller);
    if (readsFreely(code)) {
      code.files.add(made);
    }
  }

  /**
   * Takes back a shutdown hook that has just been added. A hook is there for its side effects, and
   * one that was refused could not end a process which is waiting for it.
   */
  public static void dropHook(Object hook, Lookup caller) {
    if (Compartment.holding(caller).policy != null) {
      Runtime.getRuntime().removeShutdownHook((Thread) hook);
    }
  }

  static void refuse(String call, Compartment caller) {
    caller.refuse(call);
    Policy policy = caller.policy;
    if (policy != null) {
      policy.onRefusal.accept(call);
    }
    throw new Refused(call);
  }

  /** Refuses a method, a constructor, a class or a handle that the code could not call directly. */
  public static void check(Object target, Lookup caller) {
    if (isReleased(caller)) {
      return;
    }
    switch (target) {
      case Executable called -> {
        String owner = called.getDeclaringClass().getName();
        String name = called instanceof Constructor ? "<init>" : called.getName();
        var type = MethodType.methodType(void.class, called.getParameterTypes());
        if (!allows(owner.replace('.', '/'), name + type.descriptorString())) {
          refuse(owner + "." + name, caller);
        }
      }
      case Class<?> made when !allows(made.getName().replace('.', '/'), "<init>()V") ->
          refuse(made.getName() + ".<init>", caller);
      case MethodHandle handle -> check(member(handle, caller), caller);
      case URL url when mayRead(caller) && isLocalFile(url) -> {}
      case URL url when !url.toString().startsWith("jar:file:") ->
          refuse("java.net.URL.openConnection", caller);
      default -> {}
    }
  }

  public static void checkOptions(OpenOption[] options, Lookup caller) {
    if (!isReleased(caller)
        && Arrays.asList(options).contains(StandardOpenOption.DELETE_ON_CLOSE)) {
      refuse("java.nio.file.Files.newInputStream with DELETE_ON_CLOSE", Compartment.of(caller));
    }
  }

  public static void checkMode(int mode, Lookup caller) {
    if (!isReleased(caller) && (mode & ZipFile.OPEN_DELETE) != 0) {
      refuse("java.util.zip.ZipFile with OPEN_DELETE", Compartment.of(caller));
    }
  }

  private static boolean isLocalFile(URL url) {
    return url.getProtocol().equals("file") && url.getHost().isEmpty();
  }

  private static Member member(MethodHandle handle, Lookup caller) {
    try {
      return MethodHandles.reflectAs(Member.class, handle);
    } catch (IllegalArgumentException e) {
      refuse("a method handle for " + handle.type(), caller);
      throw e;
    }
  }
}
