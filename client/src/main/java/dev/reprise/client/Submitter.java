package dev.reprise.client;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.engine.graph.ZoneHistory;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Request;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Prepares one submission, and asks for it. All that it can refuse, it refuses first. */
final class Submitter {
  private final ClusterClient client;
  private final Store store;
  private final Job job;
  private final boolean republish;
  private final String id = UUID.randomUUID().toString();
  private @Nullable StoredObject jar;

  Submitter(ClusterClient client, Store store, Job job, boolean republish) {
    this.client = client;
    this.store = store;
    this.job = job;
    this.republish = republish;
  }

  PipelineStatus run(Parallel.Call<Request.Submit, PipelineStatus> asker) throws IOException {
    Request.Submit request;
    PipelineStatus status;
    try {
      request = prepare();
      status = asker.apply(request);
    } catch (IllegalArgumentException refusal) {
      // A late repeat of the request may be refused after the first was taken.
      if (jar != null
          && new Manifest(store, job.name())
              .read().versions().stream().noneMatch(it -> it.submission().code().equals(jar))) {
        store.delete(jar.name());
      }
      throw refusal;
    }
    InputBeginning.of(client, request.submission(), request.plan(), Set.of()).run();
    return status;
  }

  private Request.Submit prepare() throws IOException {
    ClusterClient.checkJar(job.jar());
    Urls.refuseCredentials(job.parameters());
    try (PipelineCode code = PipelineCode.load(job.jar())) {
      Dataflow.of(code.get(), job.parameters())
          .parameterUse()
          .refuseMisspelt(job.parameters().keySet());
    }
    FolderCheck.checkPlaces(job, store);
    History earlier = new Manifest(store, job.name()).read();
    if (earlier.state() != History.State.ABSENT && !earlier.ended()) {
      // Its sinks would be checked under the name of the pipeline that is using them.
      throw new IllegalArgumentException(
          "the name %s is taken, and its captures are kept under it; choose another"
              .formatted(job.name()));
    }
    DivisionCheck.refuse(client, store, job, null);
    int parallelism =
        job.parallelism() > 0 ? job.parallelism() : DefaultParallelism.on(client.nodes());
    Plan plan = client.plan(job, parallelism, this::jar, Map.of(), true, Set.of());
    if (!ZoneHistory.zonesOf(plan).isEmpty()) {
      new ZoneSurvey(jar(), job.parameters()).check(client, plan, Map.of());
    }
    List<String> captured = ClusterClient.captured(job, plan);
    Submission submission =
        ClusterClient.submission(job, jar(), captured, Map.of(), StoreIdentity.fresh(), job.name())
            .withFile(job.file());
    boolean replaces =
        earlier.state() != History.State.ABSENT
            && earlier.obstacleToForgetting(System.currentTimeMillis()) == null;
    if (!republish && (replaces || earlier.state() == History.State.ABSENT)) {
      LostNamesake.refuse(client, store, earlier, submission);
    }
    if (replaces) {
      // Its last state goes only once nothing is left that could refuse the job.
      FolderCheck.claimAnew(job, store);
      client.forget(earlier);
      jar = client.storeJar(job, "-" + id); // All the name's code has just gone.
    }
    // A name that is taken is the leader's to refuse.
    if (!client.isTaken(job.name())) {
      FolderCheck.claim(job, store, _ -> true);
    }
    return new Request.Submit(id, submission, plan);
  }

  /** Its name is this command's own, so that nobody else needs or deletes it. */
  private StoredObject jar() throws IOException {
    if (jar == null) {
      jar = client.storeJar(job, "-" + id);
    }
    return jar;
  }
}
