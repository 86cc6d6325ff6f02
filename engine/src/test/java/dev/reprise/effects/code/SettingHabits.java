package dev.reprise.effects.code;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.PrintStream;
import java.lang.management.ManagementFactory;
import java.net.Authenticator;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.MessageDigest;
import java.security.MessageDigestSpi;
import java.security.Provider;
import java.security.Security;
import java.sql.DriverManager;
import java.text.DateFormatSymbols;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.FormatStyle;
import java.util.Calendar;
import java.util.Formatter;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Scanner;
import java.util.TimeZone;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.logging.Logger;
import java.util.logging.StreamHandler;
import javax.management.ObjectName;
import javax.net.ssl.SSLContext;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.Configuration;
import javax.security.auth.login.LoginContext;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslClientFactory;

/** Changes what the JDK keeps once for a process, as libraries do, and reads it back. */
public final class SettingHabits implements PipelineDefinition, BiFunction<String, String, Object> {
  private static String version = "";
  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();
  private final CompletableFuture<String> uncaught = new CompletableFuture<>();

  public static final class Digest extends MessageDigestSpi {
    @Override
    protected void engineUpdate(byte input) {}

    @Override
    protected void engineUpdate(byte[] input, int from, int length) {}

    @Override
    protected void engineReset() {}

    @Override
    protected byte[] engineDigest() {
      return version.getBytes(UTF_8);
    }
  }

  public static final class House extends Provider {
    House() {
      super("House", "1", "A library's algorithms");
      put("MessageDigest.HOUSE", Digest.class.getName());
      put("SaslClientFactory.HOUSE", Mechanism.class.getName());
      put("MessageDigest.MD5", Digest.class.getName());
    }
  }

  public static final class Mechanism implements SaslClientFactory {
    @Override
    public SaslClient createSaslClient(
        String[] names,
        String user,
        String protocol,
        String server,
        Map<String, ?> properties,
        CallbackHandler handler) {
      throw new IllegalStateException("the house was asked");
    }

    @Override
    public String[] getMechanismNames(Map<String, ?> properties) {
      return new String[] {"HOUSE"};
    }
  }

  private static final class Login extends Authenticator {
    static void install() {
      setDefault(new Login());
    }

    @Override
    protected PasswordAuthentication getPasswordAuthentication() {
      return new PasswordAuthentication("owner", new char[0]);
    }
  }

  private static final class Jaas extends Configuration {
    @Override
    public AppConfigurationEntry[] getAppConfigurationEntry(String name) {
      throw new IllegalStateException("the house was asked");
    }
  }

  public interface MeterMBean {
    String getVersion();
  }

  public static final class Meter implements MeterMBean {
    @Override
    public String getVersion() {
      return version;
    }
  }

  @Override
  public void define(Pipeline pipeline) {}

  @Override
  public Object apply(String what, String with) {
    try {
      return run(what, with);
    } catch (Exception e) {
      return e;
    }
  }

  private Object run(String what, String with) throws Exception {
    switch (what) {
      case "setZone" -> TimeZone.setDefault(with.isEmpty() ? null : TimeZone.getTimeZone(with));
      case "setLocale" -> Locale.setDefault(Locale.forLanguageTag(with));
      case "setFormat" -> Locale.setDefault(Locale.Category.FORMAT, Locale.forLanguageTag(with));
      case "setProperty" -> System.setProperty(with.split("=", 2)[0], with.split("=", 2)[1]);
      case "setSelector" ->
          ProxySelector.setDefault(
              ProxySelector.of(
                  new InetSocketAddress(
                      InetAddress.ofLiteral("127.0.0.1"), Integer.parseInt(with))));
      case "setLogin" ->
          Authenticator.setDefault(
              new Authenticator() {
                @Override
                protected PasswordAuthentication getPasswordAuthentication() {
                  return new PasswordAuthentication(with, new char[0]);
                }
              });
      case "setOthers" -> {
        System.setOut(new PrintStream(printed, true, UTF_8));
        System.setErr(System.out);
        Thread.setDefaultUncaughtExceptionHandler((_, e) -> uncaught.complete(e.getMessage()));
        SSLContext.setDefault(SSLContext.getInstance("TLSv1.2"));
        DriverManager.setLoginTimeout(7);
        Security.setProperty("keystore.type", "jks");
      }
      case "installLogin" -> Login.install();
      case "addHandler" -> Logger.getLogger("").addHandler(new StreamHandler() {});
      case "setFactory" -> URL.setURLStreamHandlerFactory(_ -> null);
      default -> {
        return read(what, with);
      }
    }
    return "done";
  }

  private Object read(String what, String with) throws Exception {
    return switch (what) {
      case "defaults" ->
          List.of(
                  ZoneId.systemDefault(),
                  new GregorianCalendar(2027, 0, 1).getTimeZone().toZoneId(),
                  Locale.getDefault().toLanguageTag(),
                  String.format("%.1f", 1.5))
              .toString();
      case "defaultsOnAPool" -> CompletableFuture.supplyAsync(() -> apply("defaults", with)).get();
      case "login" -> Authenticator.requestPasswordAuthentication(null, 0, "http", "", "") != null;
      case "sasl" ->
          String.valueOf(
              Sasl.createSaslClient(new String[] {"HOUSE"}, null, "", "", Map.of(), null));
      case "jaas" -> {
        Configuration.setConfiguration(new Jaas());
        yield new LoginContext("house", _ -> {});
      }
      case "readers" ->
          List.of(
              DateTimeFormatter.ofLocalizedDate(FormatStyle.SHORT).format(LocalDate.of(2027, 3, 1)),
              new GregorianCalendar(Locale.GERMANY).getTimeZone().getID(),
              new Calendar.Builder().setInstant(0).build().get(Calendar.HOUR_OF_DAY),
              new DateFormatSymbols().getMonths()[9],
              new Scanner("1.500").nextDouble(),
              new Formatter().format("%.1f", 1.5).toString());
      case "property" -> String.valueOf(System.getProperty(with));
      case "url" -> {
        try (InputStream in = URI.create(with).toURL().openStream()) {
          yield new String(in.readAllBytes(), UTF_8);
        }
      }
      case "client" -> {
        try (var client = HttpClient.newHttpClient()) {
          var request = HttpRequest.newBuilder(URI.create(with)).build();
          yield client.send(request, BodyHandlers.ofString()).body();
        }
      }
      case "others" -> {
        System.err.print("printed");
        Thread failing = new Thread(() -> Integer.parseInt("x"));
        failing.setContextClassLoader(getClass().getClassLoader()); // As a task's thread has it.
        failing.start();
        failing.join();
        yield List.of(
            printed.toString(UTF_8),
            uncaught.getNow("unheard"),
            SSLContext.getDefault().getProtocol(),
            DriverManager.getLoginTimeout(),
            Security.getProperty("keystore.type"));
      }
      case "addProvider" -> {
        version = with;
        yield Security.addProvider(new House()) > 0;
      }
      case "preferProvider" -> {
        version = with;
        yield Security.insertProviderAt(new House(), 1);
      }
      case "digest" -> new String(MessageDigest.getInstance(with).digest(), UTF_8);
      case "digestOf" -> new String(MessageDigest.getInstance("HOUSE", with).digest(), UTF_8);
      case "providerOf" -> MessageDigest.getInstance(with).getProvider().getName();
      case "addBean" -> {
        version = with;
        var name = new ObjectName("com.example:type=Meter");
        var server = ManagementFactory.getPlatformMBeanServer();
        server.registerMBean(new Meter(), name);
        yield server.getAttribute(name, "Version");
      }
      case "bean" ->
          ManagementFactory.getPlatformMBeanServer().getAttribute(new ObjectName(with), "Name");
      default -> throw new IllegalArgumentException(what);
    };
  }
}
