package dev.reprise.effects.code;

import static dev.reprise.effects.code.HabitsJar.call;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.Origin;
import dev.reprise.engine.graph.PipelineCode;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.Authenticator;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.NoSuchAlgorithmException;
import java.security.NoSuchProviderException;
import java.security.Security;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.logging.Logger;
import javax.management.ObjectName;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What one pipeline sets for the whole JVM holds for it, and for nobody else. */
@Tag("slow")
class OwnSettingsTest {
  private static final Origin ORIGIN = new Origin(1_000_000, 1, 2, true);

  private final List<HttpServer> servers = new ArrayList<>();
  private PipelineCode ownCode;
  private PipelineCode neighboursCode;
  private PipelineDefinition own;
  private PipelineDefinition neighbour;
  private List<Object> before;

  @BeforeEach
  void load(@TempDir Path dir) throws Exception {
    before = jvms();
    Path jar = HabitsJar.pack(dir, SettingHabits.class, Map.of());
    ownCode = PipelineCode.onNode(jar);
    neighboursCode = PipelineCode.load(jar);
    own = ownCode.get();
    neighbour = neighboursCode.get();
  }

  @AfterEach
  void theJvmIsAsItWas() throws Exception {
    ownCode.close();
    neighboursCode.close();
    servers.forEach(server -> server.stop(0));
    assertThat(jvms()).isEqualTo(before);
  }

  private static List<Object> jvms() throws Exception {
    return Arrays.asList(
        TimeZone.getDefault().getID(),
        Locale.getDefault(),
        Locale.getDefault(Locale.Category.FORMAT),
        System.getProperty("http.proxyHost"),
        System.getProperty("javax.net.ssl.trustStore"),
        ProxySelector.getDefault(),
        Authenticator.getDefault(),
        SSLContext.getDefault(),
        System.out,
        System.err,
        DriverManager.getLoginTimeout(),
        Security.getProperty("keystore.type"),
        List.of(Security.getProviders()),
        List.of(Logger.getLogger("").getHandlers()));
  }

  @Test
  void theZoneAndLocaleAreItsOwnOnAnyThread() {
    Object nodes = call(neighbour, "defaults", "");
    call(own, "setZone", "America/Lima");
    call(own, "setLocale", "de-DE");
    String set = "[America/Lima, America/Lima, de-DE, 1,5]";

    assertThat(call(neighbour, "defaults", "")).isEqualTo(nodes);
    assertThat(call(own, "defaults", "")).isEqualTo(set);
    assertThat(call(own, "defaultsOnAPool", "")).isEqualTo(set);
    assertThat(RedirectsTest.during(ORIGIN, 0, () -> call(own, "defaults", ""))).isEqualTo(set);

    call(own, "setZone", "");
    call(own, "setFormat", "en-GB");
    assertThat((String) RedirectsTest.during(ORIGIN, 0, () -> call(own, "defaults", "")))
        .startsWith("[Asia/Tokyo, ")
        .endsWith("de-DE, 1.5]");
  }

  @Test
  void aLogOfAnEarlierReleaseHasTheDefaultsThatItRecorded() {
    call(own, "setZone", "America/Lima");
    call(own, "setLocale", "en-GB");
    assertThat((String) RedirectsTest.during(ORIGIN, 0, 3, () -> call(own, "defaults", "")))
        .startsWith("[Asia/Tokyo, ")
        .endsWith("tr-TR, 1,5]");
  }

  @Test
  void aProxyServesOnlyThePipelineThatSetIt() throws IOException {
    String url = "http://127.0.0.1:" + port(serve("direct")) + "/";
    call(own, "setProperty", "http.proxyHost=127.0.0.1");
    call(own, "setProperty", "http.proxyPort=" + port(serve("proxied")));
    assertThat(answers(own, url)).as("loopback is exempt by default").containsOnly("direct");

    call(own, "setProperty", "http.nonProxyHosts=");
    assertThat(call(neighbour, "property", "http.proxyHost")).isEqualTo("null");
    assertThat(answers(neighbour, url)).containsOnly("direct");
    assertThat(answers(own, url)).containsOnly("proxied");

    call(own, "setSelector", "" + port(serve("selected")));
    assertThat(answers(neighbour, url)).containsOnly("direct");
    assertThat(answers(own, url)).containsOnly("selected");
  }

  @Test
  void aLoginServesOnlyThePipelineThatSetIt() throws IOException {
    HttpContext guarded = serve("inside");
    guarded.setAuthenticator(
        new BasicAuthenticator("house") {
          @Override
          public boolean checkCredentials(String user, String password) {
            return user.equals("owner");
          }
        });
    String url = "http://127.0.0.1:" + port(guarded) + "/";
    call(own, "setLogin", "owner");
    assertThat(call(own, "url", url)).isEqualTo("inside");
    assertThat(call(neighbour, "url", url)).isInstanceOf(IOException.class);
  }

  @Test
  void aTrustStoreThatIsMissingGivesWayToTheJdksOwn(@TempDir Path dir) throws IOException {
    String url = "http://127.0.0.1:" + port(serve("plain")) + "/";
    call(own, "setProperty", "javax.net.ssl.trustStore=" + dir.resolve("missing"));
    assertThat(answers(own, url)).containsOnly("plain");
  }

  @Test
  void aTrustStoreServesOnlyThePipelineThatSetIt(@TempDir Path dir) throws Exception {
    Path file = dir.resolve("store.p12");
    String keytool =
        "-genkeypair -keyalg EC -dname CN=test -ext san=ip:127.0.0.1 -storepass secret -keystore";
    var command = new ArrayList<>(List.of(keytool.split(" ", -1)));
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.add(file.toString());
    assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(KeyStore.getInstance(file.toFile(), "secret".toCharArray()), "secret".toCharArray());
    var tls = SSLContext.getInstance("TLS");
    tls.init(keys.getKeyManagers(), null, null);
    var server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    String url = "https://127.0.0.1:" + port(serve(server, "trusted")) + "/";

    call(own, "setProperty", "javax.net.ssl.trustStore=" + file);
    call(own, "setProperty", "javax.net.ssl.trustStorePassword=secret");
    assertThat(answers(own, url)).containsOnly("trusted");
    assertThat(answers(neighbour, url)).hasOnlyElementsOfType(IOException.class);
  }

  private static List<Object> answers(PipelineDefinition code, String url) {
    return List.of(call(code, "url", url), call(code, "client", url));
  }

  private static int port(HttpContext context) {
    return context.getServer().getAddress().getPort();
  }

  private HttpContext serve(String answer) throws IOException {
    return serve(HttpServer.create(), answer);
  }

  private HttpContext serve(HttpServer server, String answer) throws IOException {
    server.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    servers.add(server);
    server.start();
    return server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(answer.getBytes(UTF_8));
          exchange.close();
        });
  }

  @Test
  void streamsHandlersAndTheRestAreItsOwn() {
    call(own, "setOthers", "");
    call(own, "addHandler", "");
    assertThat(call(own, "others", ""))
        .isEqualTo(List.of("printed", "For input string: \"x\"", "TLSv1.2", 7, "jks"));
    assertThat(call(neighbour, "others", ""))
        .isEqualTo(List.of("", "unheard", "Default", 0, "pkcs12"));
  }

  @Test
  void whatCannotBeKeptApartIsRefused() {
    assertThat(call(own, "setFactory", ""))
        .isInstanceOf(SecurityException.class)
        .asString()
        .contains("URL.setURLStreamHandlerFactory", "other pipelines");
  }

  @Test
  void awayFromANodeItIsLeftOutSoThatOldCapturesReplay() {
    assertThat(call(neighbour, "setFactory", "")).isEqualTo("done");
  }

  @Test
  void aSubclassThatInstallsItselfSetsOnlyItsPipelinesLogin() {
    call(own, "installLogin", "");
    assertThat(call(neighbour, "login", "")).isEqualTo(false);
    assertThat(call(own, "login", "")).isEqualTo(true);
  }

  @Test
  void theJdksLoginsFindWhatThePipelineInstalled() {
    call(own, "addProvider", "one");
    assertThat(call(own, "sasl", "")).asString().contains("the house was asked");
    assertThat(call(neighbour, "sasl", "")).isEqualTo("null");
    assertThat(call(own, "jaas", "")).asString().contains("the house was asked");
  }

  @Test
  void moreOfTheJdksReadersFindItsZoneAndLocale() {
    call(own, "setZone", "Asia/Tokyo");
    call(own, "setLocale", "de-DE");
    assertThat(call(own, "readers", ""))
        .isEqualTo(List.of("01.03.27", "Asia/Tokyo", 9, "Oktober", 1500.0, "1,5"));
  }

  @Test
  void formatsAndCalendarsGiveWhatTheyWouldInAJvmOfItsOwn(@TempDir Path dir) throws IOException {
    TimeZone zone = TimeZone.getDefault();
    Locale locale = Locale.getDefault();
    Object alone;
    try {
      alone = new FormatHabits().apply("Asia/Tokyo", "de-DE");
    } finally {
      TimeZone.setDefault(zone);
      Locale.setDefault(locale);
    }
    try (var code = PipelineCode.onNode(HabitsJar.pack(dir, FormatHabits.class, Map.of()))) {
      assertThat(call(code.get(), "Asia/Tokyo", "de-DE")).isEqualTo(alone);
    }
  }

  @Test
  void eachHasItsOwnProviderOfOneName() {
    assertThat(call(own, "addProvider", "one")).isEqualTo(true);
    assertThat(call(own, "addProvider", "one")).isEqualTo(false);
    assertThat(call(neighbour, "digest", "HOUSE")).isInstanceOf(NoSuchAlgorithmException.class);
    assertThat(call(neighbour, "digestOf", "House")).isInstanceOf(NoSuchProviderException.class);

    assertThat(call(neighbour, "preferProvider", "two")).isEqualTo(1);
    assertThat(call(own, "digest", "HOUSE")).isEqualTo("one");
    assertThat(call(own, "digestOf", "House")).isEqualTo("one");
    assertThat(call(neighbour, "digestOf", "House")).isEqualTo("two");
    assertThat(call(own, "providerOf", "MD5")).isEqualTo("SUN");
    assertThat(call(neighbour, "providerOf", "MD5")).isEqualTo("House");
    assertThat(call(own, "digest", "NONE")).isInstanceOf(NoSuchAlgorithmException.class);
  }

  @Test
  void eachRegistersItsOwnBeanAndMonitorsSeeTheNewest() throws Exception {
    var name = new ObjectName("com.example:type=Meter");
    var platform = ManagementFactory.getPlatformMBeanServer();
    assertThat(call(own, "addBean", "one")).isEqualTo("one");
    assertThat(call(neighbour, "addBean", "two")).isEqualTo("two");
    assertThat(call(own, "bean", "java.lang:type=OperatingSystem"))
        .isEqualTo(System.getProperty("os.name"));

    ownCode.close();
    assertThat(platform.getAttribute(name, "Version")).isEqualTo("two");
    neighboursCode.close();
    assertThat(platform.isRegistered(name)).isFalse();
  }
}
