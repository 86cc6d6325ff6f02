package dev.reprise.effects;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** What running has left in one loaded copy of a pipeline, that a fresh copy would not have. */
public final class Residue {
  /** What each class's static fields reached when its initializer ended. */
  private final Map<Class<?>, StaticValues> initial = new ConcurrentHashMap<>();

  private volatile boolean assumed;

  Residue() {}

  /** Notes something whose effects can't be looked for afterwards. */
  public void assume() {
    if (!assumed) {
      assumed = true;
      initial.clear();
    }
  }

  /** Call it on the thread that is initialising the class. */
  void initialized(Class<?> type) {
    StaticValues values = assumed ? null : StaticValues.of(type);
    if (values == null) {
      assume();
    } else {
      initial.put(type, values);
    }
  }

  /** Whether there is certainly none. None of the code may be running. */
  public boolean isNone() {
    return initial.entrySet().stream()
            .allMatch(it -> it.getValue().areSameAs(StaticValues.of(it.getKey())))
        && !assumed;
  }
}
