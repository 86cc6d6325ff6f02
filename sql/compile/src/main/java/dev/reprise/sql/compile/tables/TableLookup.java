package dev.reprise.sql.compile.tables;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import java.net.URLEncoder;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** Asks a table for the rows that have given values. Production records each answer. */
public final class TableLookup {
  private final PlanStep.Scan scan;
  private final TableConnector.LookupTarget target;
  private final Translation translation;
  private final WireRecord answer;

  private TableLookup(
      PlanStep.Scan scan, TableConnector.LookupTarget target, Translation translation) {
    this.scan = scan;
    this.target = target;
    this.translation = translation;
    answer = wire(scan.fields());
  }

  /** Null if the table's connector can't be asked. */
  public static @Nullable TableLookup of(PlanStep.Scan scan, Translation translation) {
    TableOptions options = scan.table().options();
    TableConnector.LookupTarget target =
        TableConnectors.of(scan.table(), options).lookup(scan.table(), options);
    if (target == null) {
      return null;
    }
    options.refuseTheRest();
    return new TableLookup(scan, target, translation);
  }

  private WireRecord wire(List<Field> columns) {
    JavaSource source = translation.source();
    return new WireRecord(source, new RowTableFormat(source), columns, NeededFields.ALL);
  }

  /** The code for an array of the records that match. {@code values} go by the scan's columns. */
  public String find(SortedMap<Integer, JavaValue> values) {
    List<Field> asked = values.keySet().stream().map(scan.fields()::get).toList();
    WireRecord question = wire(asked);
    String lookup =
        translation.local(
            "pipeline.lookup(%s, %s, %s[].class).retries(%d)%s.inTable(%s)"
                .formatted(
                    translation.lookupName(scan.table().name()),
                    question.row.token(),
                    answer.row.name(),
                    target.retries(),
                    target.cachedAnswers() == 0
                        ? ""
                        : ".cache(%d, Duration.ofMillis(%dL))"
                            .formatted(target.cachedAnswers(), target.lifetime().toMillis()),
                    JavaSource.quote(withDigits(target.url(), asked))));
    return lookup + ".get(" + question.write(List.copyOf(values.values())) + ")";
  }

  /** Has the table match a time to the digits that its answers are cut to. */
  private String withDigits(String url, List<Field> asked) {
    String digits =
        asked.stream()
            .filter(it -> ReadTimes.areCut(translation.source(), it.type()))
            .map(it -> URLEncoder.encode(it.name(), UTF_8) + ":" + it.type().getPrecision())
            .collect(joining(","));
    return digits.isEmpty() ? url : TableUrls.withQuery(url, Map.of("digits", digits));
  }

  /** The scan's columns, from the matching record in this variable. */
  public List<JavaValue> columns(String record) {
    return scan.fields().stream().map(it -> answer.read(record, it, NeededFields.ALL)).toList();
  }
}
