package dev.reprise.connect.sink;

import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.PreparingSink;
import dev.reprise.store.manifest.Submission;
import java.util.List;

/**
 * A piece of publishing a committed epoch, which a leader gives to a node. Any node can do any, and
 * doing one again, or late, does no harm.
 */
public sealed interface PublishingErrand {
  Destination to();

  /** Have a hidden copy of each part in the folder, and give their tickets. */
  record Hide(Destination to, long epoch, List<OutgoingPart> parts) implements PublishingErrand {}

  /**
   * Give these parts, which make up whole shares, to a {@link ParallelSink}.
   *
   * @param submission the one whose code has the sink
   */
  record Send(Submission submission, CommittedParts shares) implements PublishingErrand {

    @Override
    public Destination to() {
      return shares.to();
    }
  }

  /**
   * Give some tasks' parts of these epochs to a {@link PreparingSink}. Its one ticket, which is
   * called {@link #RESULT}, is what the sink returns, in Base64.
   */
  record Prepare(Submission submission, List<CommittedParts> epochs) implements PublishingErrand {
    static final String RESULT = "prepared";

    @Override
    public Destination to() {
      return epochs.getFirst().to();
    }
  }
}
