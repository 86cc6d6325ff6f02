package dev.reprise.effects;

import dev.reprise.effects.OwnSettings.Setting;
import java.lang.invoke.MethodHandles.Lookup;
import java.net.Authenticator;
import java.net.Authenticator.RequestorType;
import java.net.InetAddress;
import java.net.PasswordAuthentication;
import java.net.URL;
import java.security.NoSuchAlgorithmException;
import java.security.Provider;
import java.util.Map;
import javax.security.auth.callback.CallbackHandler;
import javax.security.auth.login.Configuration;
import javax.security.sasl.Sasl;
import javax.security.sasl.SaslClient;
import javax.security.sasl.SaslClientFactory;
import javax.security.sasl.SaslException;
import org.jspecify.annotations.Nullable;

/** Has the JDK's ways of logging in find the pipeline's own authenticator, JAAS and providers. */
public final class OwnLogins {
  private OwnLogins() {}

  /** Null stands for the JVM's. */
  public static @Nullable Configuration configuration(Lookup caller) {
    return Compartment.of(caller).settings.get(Setting.LOGINS, Configuration.class);
  }

  public static @Nullable PasswordAuthentication requestPasswordAuthentication(
      InetAddress address, int port, String protocol, String prompt, String scheme, Lookup caller) {
    return requestPasswordAuthentication(null, address, port, protocol, prompt, scheme, caller);
  }

  public static @Nullable PasswordAuthentication requestPasswordAuthentication(
      @Nullable String host,
      InetAddress address,
      int port,
      String protocol,
      String prompt,
      String scheme,
      Lookup caller) {
    return requestPasswordAuthentication(
        host, address, port, protocol, prompt, scheme, null, RequestorType.SERVER, caller);
  }

  public static @Nullable PasswordAuthentication requestPasswordAuthentication(
      @Nullable String host,
      InetAddress address,
      int port,
      String protocol,
      String prompt,
      String scheme,
      @Nullable URL url,
      RequestorType type,
      Lookup caller) {
    Authenticator own =
        Compartment.of(caller).settings.get(Setting.AUTHENTICATOR, Authenticator.class);
    return Authenticator.requestPasswordAuthentication(
        own, host, address, port, protocol, prompt, scheme, url, type);
  }

  public static @Nullable SaslClient createSaslClient(
      String[] mechanisms,
      String user,
      String protocol,
      String server,
      Map<String, ?> properties,
      CallbackHandler handler,
      Lookup caller)
      throws SaslException {
    if (!OwnProviders.areChanged(caller)) {
      return Sasl.createSaslClient(mechanisms, user, protocol, server, properties, handler);
    }
    for (String mechanism : mechanisms) {
      String[] one = {mechanism};
      SaslClient client = null;
      for (Provider provider : OwnProviders.getProviders(caller)) {
        Provider.Service service = provider.getService("SaslClientFactory", mechanism);
        if (client == null && service != null) {
          client =
              factory(service).createSaslClient(one, user, protocol, server, properties, handler);
        }
      }
      if (client != null) {
        return client;
      }
    }
    return null;
  }

  private static SaslClientFactory factory(Provider.Service service) throws SaslException {
    try {
      return (SaslClientFactory) service.newInstance(null);
    } catch (NoSuchAlgorithmException e) {
      throw new SaslException("can't make " + service, e);
    }
  }
}
