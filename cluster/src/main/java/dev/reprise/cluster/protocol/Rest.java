package dev.reprise.cluster.protocol;

import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import java.util.stream.LongStream;

/**
 * What the last leader of an ended pipeline leaves with the controller, so that it needs no leader
 * until something of it is due to expire, or a client asks for more than its status.
 *
 * @param untilMillis the time of day at which it needs a leader again
 */
public record Rest(Fence fence, long untilMillis, PipelineStatus status) {}
