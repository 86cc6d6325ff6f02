package dev.reprise.effects.code;

import static dev.reprise.effects.code.MethodBodies.callAsCaller;
import static dev.reprise.effects.code.Redirects.AS_IS;
import static dev.reprise.effects.code.Redirects.STRING;
import static dev.reprise.effects.code.Redirects.own;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.reprise.effects.Isolated;
import dev.reprise.effects.OwnBeans;
import dev.reprise.effects.OwnLogins;
import dev.reprise.effects.OwnNetwork;
import dev.reprise.effects.OwnProviders;
import dev.reprise.effects.OwnSettings;
import dev.reprise.effects.OwnSettings.Setting;
import dev.reprise.effects.ReflectedExits;
import dev.reprise.effects.code.Redirects.Redirect;
import java.lang.classfile.CodeBuilder;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Method;
import java.util.List;
import java.util.function.Consumer;

/**
 * The calls into the JDK that are redirected only to keep a pipeline from its neighbours. Alone in
 * a JVM it would not notice them, so a test's pipeline is not reloaded for their sake.
 */
final class Isolations {
  private static final String PROVIDER = "Ljava/security/Provider;";
  private static final String SUBJECT = "Ljavax/security/auth/Subject;";
  private static final String HANDLER = "Ljavax/security/auth/callback/CallbackHandler;";
  private static final String HTTPS = "javax/net/ssl/HttpsURLConnection";

  static final RedirectTable ALL = new RedirectTable();

  static {
    DefaultReaders.addTo(ALL);
    settings();
    logins();
    network();
    providers();
    exits();
    Stoppables.addTo(ALL);
    ALL.add("lang/management/ManagementFactory", "getPlatformMBeanServer", "", own(OwnBeans.class));
    ALL.add("javax/management/MBeanServerFactory", "findMBeanServer", STRING, own(OwnBeans.class));
  }

  private Isolations() {}

  private static void exits() {
    var exits = ClassDesc.of(ReflectedExits.class.getName());
    var method = ClassDesc.of(Method.class.getName());
    // The call stays where it is, since the JDK checks its caller's access.
    ALL.add(
        "lang/reflect/Method",
        "invoke",
        "*",
        (call, code) -> {
          code.dup2_x1().pop2().invokestatic(exits, "instead", MethodTypeDesc.of(method, method));
          AS_IS.emit(call, code.dup_x2().pop());
        });
    String lookup = "lang/invoke/MethodHandles$Lookup";
    ALL.add(
        lookup, "findStatic findVirtual unreflect", "*", Redirects.then(AS_IS, exits, "instead"));
    ALL.add(
        lookup,
        "bind",
        "*",
        (call, code) -> {
          // From the receiver, name and type to the type, name, receiver and name, and back.
          code.dup_x2().pop().dup_x1();
          code.invokestatic(exits, "bindable", MethodTypeDesc.of(CD_Object, CD_Object, CD_String));
          AS_IS.emit(call, code.dup_x2().pop().swap());
        });
  }

  private static void logins() {
    Redirect own = own(OwnLogins.class);
    ALL.add("javax/security/sasl/Sasl", "createSaslClient", "*", own);
    String asked = "Ljava/net/InetAddress;I" + STRING.repeat(3);
    String where = "Ljava/net/URL;Ljava/net/Authenticator$RequestorType;";
    for (String parameters : List.of(asked, STRING + asked, STRING + asked + where)) {
      ALL.add("net/Authenticator", "requestPasswordAuthentication", parameters, own);
    }
    loginContext("", code -> code.aconst_null().aconst_null());
    loginContext(SUBJECT, CodeBuilder::aconst_null);
    loginContext(HANDLER, code -> code.aconst_null().swap());
    loginContext(SUBJECT + HANDLER, _ -> {});
  }

  /**
   * Calls the constructor that takes a subject, a handler and a configuration, any of them null.
   */
  private static void loginContext(String given, Consumer<CodeBuilder> addMissing) {
    String configuration = "Ljavax/security/auth/login/Configuration;";
    ALL.add(
        "javax/security/auth/login/LoginContext",
        "<init>",
        STRING + given,
        (call, code) -> {
          addMissing.accept(code);
          callAsCaller(
              code,
              OwnLogins.class,
              "configuration",
              MethodTypeDesc.ofDescriptor("()" + configuration));
          code.invokespecial(
              call.method().owner().asSymbol(),
              "<init>",
              MethodTypeDesc.ofDescriptor("(" + STRING + SUBJECT + HANDLER + configuration + ")V"));
        });
  }

  private static void settings() {
    ALL.add("lang/System", "setProperties", "Ljava/util/Properties;", own(Isolated.class));
    setting(Setting.IN, "lang/System", "setIn", "in");
    setting(Setting.OUT, "lang/System", "setOut", "out");
    setting(Setting.ERR, "lang/System", "setErr", "err");
    setting(Setting.UNCAUGHT_HANDLER, "lang/Thread", "DefaultUncaughtExceptionHandler");
    setting(Setting.LOGIN_TIMEOUT, "sql/DriverManager", "LoginTimeout");
    setting(Setting.LOG_WRITER, "sql/DriverManager", "LogWriter");
    setting(Setting.LOGINS, "javax/security/auth/login/Configuration", "Configuration");
    ALL.add("security/Security", "getProperty setProperty", "*", own(OwnSettings.class));
    ALL.add(
        "util/logging/Logger",
        "addHandler",
        "*",
        (call, code) -> {
          callAsCaller(code.dup2(), OwnSettings.class, "addsHandler", call.asStatic());
          AS_IS.emit(call, code);
        });
  }

  private static void network() {
    Redirect own = own(OwnNetwork.class);
    setting(Setting.AUTHENTICATOR, "net/Authenticator", "Default");
    setting(Setting.FOLLOW_REDIRECTS, "net/HttpURLConnection " + HTTPS, "FollowRedirects");
    setting(Setting.HOSTNAME_VERIFIER, HTTPS, "DefaultHostnameVerifier");
    ALL.add("net/ProxySelector", "setDefault", "*", keeping(Setting.PROXY_SELECTOR));
    ALL.add("net/ProxySelector", "getDefault", "", own(OwnNetwork.class, "proxySelector"));
    ALL.add("javax/net/ssl/SSLContext", "setDefault", "*", keeping(Setting.SSL_CONTEXT));
    ALL.add("javax/net/ssl/SSLContext", "getDefault", "", own(OwnNetwork.class, "sslContext"));
    ALL.add("javax/net/ssl/SSLContext", "init", "*", own);
    ALL.add("javax/net/ssl/TrustManagerFactory", "init", "Ljava/security/KeyStore;", own);
    ALL.add(
        "javax/net/ssl/SSLSocketFactory", "getDefault", "", own(OwnNetwork.class, "sslSockets"));
    ALL.add(HTTPS, "setDefaultSSLSocketFactory", "*", keeping(Setting.SSL_SOCKET_FACTORY));
    ALL.add(HTTPS, "getDefaultSSLSocketFactory", "", own);
    ALL.add("net/URL", "openConnection openStream", "*", own);
    ALL.add("net/http/HttpClient", "newBuilder newHttpClient", "", own);

    refuse("net/CookieHandler net/CookieManager net/ResponseCache", "setDefault");
    refuse("net/URL", "setURLStreamHandlerFactory");
    refuse("net/URLConnection net/HttpURLConnection", "setContentHandlerFactory setFileNameMap");
    refuse("net/Socket net/ServerSocket", "setSocketImplFactory setSocketFactory");
    refuse("net/DatagramSocket", "setDatagramSocketImplFactory");
    refuse("time/zone/ZoneRulesProvider", "registerProvider");
    refuse("io/ObjectInputFilter$Config", "setSerialFilter setSerialFilterFactory");
  }

  private static void providers() {
    Redirect own = own(OwnProviders.class);
    ALL.add("security/Security", "getProviders", "", own);
    ALL.add("security/Security", "getProvider removeProvider", STRING, own);
    ALL.add("security/Security", "addProvider", PROVIDER, own);
    ALL.add("security/Security", "insertProviderAt", PROVIDER + "I", own);
    String engines =
        "security/MessageDigest security/Signature security/KeyFactory security/KeyStore"
            + " security/KeyPairGenerator security/SecureRandom security/AlgorithmParameters"
            + " security/AlgorithmParameterGenerator security/cert/CertificateFactory"
            + " security/cert/CertPathBuilder security/cert/CertPathValidator javax/crypto/Cipher"
            + " javax/crypto/Mac javax/crypto/KeyGenerator javax/crypto/KeyAgreement"
            + " javax/crypto/SecretKeyFactory javax/crypto/KEM javax/crypto/KDF"
            + " javax/net/ssl/SSLContext javax/net/ssl/KeyManagerFactory"
            + " javax/net/ssl/TrustManagerFactory";
    for (String parameters : List.of(STRING, STRING + STRING)) {
      ALL.add(
          engines,
          "getInstance",
          parameters,
          (call, code) -> {
            code.ldc(call.method().owner().asInternalName().replace('/', '.'));
            MethodTypeDesc type = withName(call.type()).changeReturnType(CD_Object);
            callAsCaller(code, OwnProviders.class, "getInstance", type);
            code.checkcast(call.type().returnType());
          });
    }
  }

  private static void setting(Setting setting, String classes, String name) {
    setting(setting, classes, "set" + name, "get" + name);
  }

  private static void setting(Setting setting, String classes, String setter, String getter) {
    ALL.add(classes, setter, "*", keeping(setting));
    ALL.add(
        classes,
        getter,
        "",
        (call, code) -> {
          AS_IS.emit(call, code);
          ClassDesc type = call.type().returnType();
          code.ldc(setting.name());
          callAsCaller(
              code,
              OwnSettings.class,
              "kept",
              MethodTypeDesc.of(erased(type), erased(type), CD_String));
          if (!type.isPrimitive()) {
            code.checkcast(type);
          }
        });
  }

  private static Redirect keeping(Setting setting) {
    return (call, code) -> {
      ClassDesc value = erased(call.type().parameterType(0));
      code.ldc(setting.name());
      callAsCaller(code, OwnSettings.class, "keep", MethodTypeDesc.of(CD_void, value, CD_String));
    };
  }

  private static void refuse(String classes, String setters) {
    ALL.add(
        classes,
        setters,
        "*",
        (call, code) ->
            callAsCaller(
                code.ldc(
                    call.method().owner().asSymbol().displayName() + "." + call.method().name()),
                OwnSettings.class,
                "refuse",
                MethodTypeDesc.of(CD_void, CD_Object, CD_String)));
  }

  private static ClassDesc erased(ClassDesc type) {
    return type.isPrimitive() ? type : CD_Object;
  }

  private static MethodTypeDesc withName(MethodTypeDesc type) {
    return type.insertParameterTypes(type.parameterCount(), CD_String);
  }
}
