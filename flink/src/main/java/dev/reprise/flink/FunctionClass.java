package dev.reprise.flink;

import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.jspecify.annotations.Nullable;

/** Reads what a function's class shows before any event reaches it. */
final class FunctionClass {
  private FunctionClass() {}

  /** The fields and methods that a class's own code names. */
  static List<MemberRefEntry> membersUsedBy(Class<?> type) {
    List<MemberRefEntry> members = new ArrayList<>();
    if (ClassLayout.isJdks(type) || type.isHidden()) {
      return members;
    }
    UserCode.run(() -> {
      try (InputStream in =
          type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
        if (in != null) {
          for (PoolEntry entry : ClassFile.of().parse(in.readAllBytes()).constantPool()) {
            if (entry instanceof MemberRefEntry member) {
              members.add(member);
            }
          }
        }
      }
    });
    return members;
  }

  /** The descriptors of maps that it takes from its own fields, or from any class's static ones. */
  static List<MapStateDescriptor<?, ?>> mapsOf(Object function) {
    List<MapStateDescriptor<?, ?>> maps = new ArrayList<>();
    for (Class<?> type : ClassLayout.lineage(function.getClass()).toList()) {
      for (MemberRefEntry member : membersUsedBy(type)) {
        if (member instanceof FieldRefEntry
            && member.type().equalsString(MapStateDescriptor.class.descriptorString())
            && valueOf(member, function) instanceof MapStateDescriptor<?, ?> map) {
          maps.add(map);
        }
      }
    }
    return maps;
  }

  private static @Nullable Object valueOf(MemberRefEntry member, Object function) {
    String name = member.owner().asInternalName().replace('/', '.');
    Class<?> owner =
        UserCode.get(() -> Class.forName(name, false, function.getClass().getClassLoader()));
    return ClassLayout.lineage(owner)
        .flatMap(it -> Stream.of(it.getDeclaredFields()))
        .filter(it -> member.name().equalsString(it.getName()))
        .filter(it -> Modifier.isStatic(it.getModifiers()) || owner.isInstance(function))
        .findFirst()
        .map(it -> UserCode.field(it.getDeclaringClass(), it.getName(), function))
        .orElse(null);
  }
}
