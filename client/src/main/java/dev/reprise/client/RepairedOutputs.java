package dev.reprise.client;

import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.sink.Destination;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What can be known of the places that a repair is applied to. It asks each only if need be. */
final class RepairedOutputs implements CorrectionSorter.Places {
  private record Question(String output, boolean ofWriters) {}

  private final ClusterClient client;
  private final Store store;
  private final Pedigree pedigree;
  private final Submission submission;
  private final Plan plan;
  private final Dataflow code;
  private final Map<String, KeyMeaning> said;
  private final Map<Question, EndpointSurvey.ForRepair> answers = new HashMap<>();

  /** The submission, plan and code are those of the version that is to publish the repair. */
  RepairedOutputs(
      ClusterClient client,
      Store store,
      Pedigree pedigree,
      Submission submission,
      Plan plan,
      Dataflow code,
      Map<String, KeyMeaning> said) {
    this.client = client;
    this.store = store;
    this.pedigree = pedigree;
    this.submission = submission;
    this.plan = plan;
    this.code = code;
    this.said = said;
    for (String output : said.keySet()) {
      if (!submission.outputs().containsKey(output)) {
        throw new IllegalArgumentException(
            "--keys names '%s', but the outputs are %s"
                .formatted(output, submission.outputs().keySet()));
      }
    }
  }

  @Override
  public @Nullable KeyMeaning meaning(String output) throws IOException {
    String url = submission.outputs().get(output);
    if (url != null && OutputUrl.parse(url).makesFiles()) {
      return KeyMeaning.APPEND;
    } else if (said.containsKey(output)) {
      return said.get(output);
    }
    return url == null
            || code.saysWhatKeysMean()
            || plan.rowsOf(output) != null
            || ask(new Question(output, false)).keysReplace()
        ? KeyMeaning.REPLACE
        : null;
  }

  @Override
  public boolean hasOtherWriters(String output) throws IOException {
    Plan.Tenancy tenancy = plan.tenancyOf(output);
    return tenancy == Plan.Tenancy.SHARED_ROWS
        || tenancy == Plan.Tenancy.SHARED_RECORDS
        || (submission.outputs().containsKey(output)
            && ask(new Question(output, true)).hasOtherWriters());
  }

  @Override
  public @Nullable List<@Nullable Long> keyHashes(String output, List<String> keys)
      throws IOException {
    return plan.rowsOf(output) == null ? null : survey(output, false, 0, keys).keyHashes();
  }

  /** As {@code Sink.rowsSetAside}. */
  @Nullable Long rowsSetAside(String output, long epoch) throws IOException {
    return survey(output, false, epoch, null).rowsSetAside();
  }

  private EndpointSurvey.ForRepair ask(Question question) throws IOException {
    EndpointSurvey.ForRepair answer = answers.get(question);
    if (answer == null) {
      answer = survey(question.output, question.ofWriters, 0, null);
      answers.put(question, answer);
    }
    return answer;
  }

  private EndpointSurvey.ForRepair survey(
      String output, boolean ofWriters, long epoch, @Nullable List<String> keys)
      throws IOException {
    String url = Objects.requireNonNull(submission.outputs().get(output));
    String publisher =
        Destination.of(submission.name(), output, url, pedigree).publisher(submission, store);
    var asked = new EndpointSurvey.OfRepair(publisher, ofWriters, epoch, keys);
    return Objects.requireNonNullElse(
        new EndpointSurvey(
                submission.name(),
                submission.code(),
                false,
                output,
                url,
                plan.rowsOf(output),
                false,
                asked,
                0)
            .ask(client)
            .repair(),
        new EndpointSurvey.ForRepair(false, false, null, null));
  }
}
