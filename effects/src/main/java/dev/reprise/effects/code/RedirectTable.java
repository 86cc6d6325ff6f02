package dev.reprise.effects.code;

import dev.reprise.effects.code.Redirects.Redirect;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Redirects by the class, name and parameters of a method or a static field of the JDK. */
final class RedirectTable {
  private final Map<String, Redirect> all = new HashMap<>();

  /**
   * Adds one for each name in each class.
   *
   * @param classes without the {@code java/} of those that have it, and with spaces between them
   * @param parameters their descriptors, or {@code *} for any
   */
  void add(String classes, String names, String parameters, Redirect redirect) {
    for (String owner : classes.split(" ", -1)) {
      for (String name : names.split(" ", -1)) {
        String prefix = owner.startsWith("javax/") ? "" : "java/";
        all.put(prefix + owner + "." + name + "(" + parameters, redirect);
      }
    }
  }

  @Nullable Redirect of(MemberRefEntry member) {
    String owner = member.owner().asInternalName();
    if (!owner.startsWith("java")) {
      return null;
    }
    String type = member.type().stringValue();
    String name = owner + "." + member.name() + "(";
    Redirect exact = all.get(name + type.substring(1, Math.max(1, type.indexOf(')'))));
    return exact == null ? all.get(name + "*") : exact;
  }
}
