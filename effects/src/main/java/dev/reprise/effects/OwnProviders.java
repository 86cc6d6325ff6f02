package dev.reprise.effects;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A pipeline's list of security providers, which is the JVM's until it changes it. */
public final class OwnProviders {
  /** The {@code getInstance} methods of a class such as {@code MessageDigest}. */
  private record Engine(String type, MethodHandle any, MethodHandle named, MethodHandle given) {
    static Engine of(String name) {
      try {
        Class<?> type = Class.forName(name);
        Lookup all = MethodHandles.publicLookup();
        return new Engine(
            type.getSimpleName(),
            all.findStatic(type, "getInstance", methodType(type, String.class)),
            all.findStatic(type, "getInstance", methodType(type, String.class, String.class)),
            all.findStatic(type, "getInstance", methodType(type, String.class, Provider.class)));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("the JDK has no " + name, e);
      }
    }

    /** A cipher's name may go on with a mode and a padding. */
    boolean mayFind(String algorithm, Provider provider) {
      return provider.getService(type, algorithm) != null
          || provider.getService(type, algorithm.split("/", -1)[0]) != null;
    }
  }

  private static final Map<String, Engine> ENGINES = new ConcurrentHashMap<>();

  private volatile @Nullable List<Provider> changed;

  OwnProviders() {}

  static boolean areChanged(Lookup caller) {
    return Compartment.of(caller).providers.changed != null;
  }

  public static Provider[] getProviders(Lookup caller) {
    List<Provider> own = Compartment.of(caller).providers.changed;
    return own == null ? Security.getProviders() : own.toArray(Provider[]::new);
  }

  public static @Nullable Provider getProvider(@Nullable String name, Lookup caller) {
    List<Provider> own = Compartment.of(caller).providers.changed;
    return own == null
        ? Security.getProvider(name)
        : own.stream().filter(it -> it.getName().equals(name)).findFirst().orElse(null);
  }

  public static int addProvider(Provider provider, Lookup caller) {
    return insertProviderAt(provider, 0, caller);
  }

  public static int insertProviderAt(Provider provider, int position, Lookup caller) {
    OwnProviders own = Compartment.of(caller).providers;
    synchronized (own) {
      List<Provider> all = new ArrayList<>(List.of(getProviders(caller)));
      // The node's own libraries install providers too, which take their classes and not these.
      all.removeIf(it ->
          it.getName().equals(provider.getName())
              && OwnProviders.class.getClassLoader().equals(it.getClass().getClassLoader()));
      if (all.stream().anyMatch(it -> it.getName().equals(provider.getName()))) {
        return -1;
      }
      Compartment.of(caller).warnOfHidden("security provider " + provider.getName());
      int index = position < 1 || position > all.size() ? all.size() : position - 1;
      all.add(index, provider);
      own.changed = all;
      return index + 1;
    }
  }

  public static void removeProvider(@Nullable String name, Lookup caller) {
    OwnProviders own = Compartment.of(caller).providers;
    synchronized (own) {
      List<Provider> all = new ArrayList<>(List.of(getProviders(caller)));
      all.removeIf(it -> it.getName().equals(name));
      own.changed = all;
    }
  }

  /** Leaves the choice among the JVM's providers to the JDK, which may wait for the key. */
  @SuppressWarnings("ReferenceEquality")
  public static Object getInstance(@Nullable String algorithm, String type, Lookup caller)
      throws Throwable {
    Engine engine = ENGINES.computeIfAbsent(type, Engine::of);
    List<Provider> own = Compartment.of(caller).providers.changed;
    if (own != null && algorithm != null) {
      for (Provider provider : own) {
        try {
          if (Security.getProvider(provider.getName()) != provider) {
            return engine.given.invoke(algorithm, provider);
          } else if (engine.mayFind(algorithm, provider)) {
            return engine.any.invoke(algorithm);
          }
        } catch (GeneralSecurityException _) {
          // The next may have it.
        }
      }
    }
    return engine.any.invoke(algorithm);
  }

  public static Object getInstance(
      @Nullable String algorithm, @Nullable String name, String type, Lookup caller)
      throws Throwable {
    Engine engine = ENGINES.computeIfAbsent(type, Engine::of);
    Provider provider = name == null ? null : getProvider(name, caller);
    return provider == null
        ? engine.named.invoke(algorithm, name)
        : engine.given.invoke(algorithm, provider);
  }
}
