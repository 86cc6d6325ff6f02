package dev.reprise.sql.compile.tables;

import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;

/** The parts of a row that are read, each as the names of the fields that lead to it. */
record NeededFields(List<List<String>> paths) {
  static final NeededFields ALL = new NeededFields(List.of(List.of()));

  static NeededFields by(List<PlanStep.Scan> scans) {
    List<List<String>> paths = new ArrayList<>();
    for (PlanStep.Scan scan : scans) {
      for (List<Integer> path : scan.paths()) {
        List<Field> fields = PlanStep.Scan.whole(scan.table()).fields();
        List<String> names = new ArrayList<>();
        for (int index : path) {
          Field field = fields.get(index);
          names.add(field.name());
          fields = field.type().isStruct() ? Field.of(field.type()) : List.of();
        }
        paths.add(names);
      }
    }
    return new NeededFields(paths);
  }

  NeededFields within(String field) {
    return paths.contains(List.of())
        ? ALL
        : new NeededFields(
            paths.stream()
                .filter(it -> it.getFirst().equals(field))
                .map(it -> it.subList(1, it.size()))
                .toList());
  }

  boolean has(String field) {
    return !within(field).paths.isEmpty();
  }

  /** A field's name, and after a dot that of each needed field within it, at any depth. */
  Stream<String> names(Field field, boolean marksMaps) {
    List<String> own = new ArrayList<>(List.of(field.name()));
    RelDataType type = field.type();
    while (!type.isStruct() && !SqlTypes.parts(type).isEmpty()) {
      if (marksMaps && type.getSqlTypeName() == SqlTypeName.MAP) {
        own.add(field.name() + Scripted.MAP_MARK);
      }
      type = SqlTypes.parts(type).getLast();
    }
    NeededFields inner = within(field.name());
    return Stream.concat(
        own.stream(),
        (type.isStruct() ? Field.of(type).stream() : Stream.<Field>empty())
            .filter(it -> inner.has(it.name()))
            .flatMap(it -> inner.names(it, marksMaps))
            .map(it -> field.name() + "." + it));
  }
}
