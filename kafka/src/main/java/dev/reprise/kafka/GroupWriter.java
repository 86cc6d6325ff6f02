package dev.reprise.kafka;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.CursorWriter;
import dev.reprise.api.connect.Source.Cursor;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives an input's consumer group the offsets of commits. It writes only as a {@link GroupMember}
 * whose leader was still in office after it joined, so no late write can move the group.
 */
final class GroupWriter implements CursorWriter {
  private static final Logger LOG = LoggerFactory.getLogger(GroupWriter.class);

  /** Inputs that share a group replace each other's member all the time. */
  private static final int MOST_TRIES = 4;

  /** Offsets are the member's heartbeats, and a quiet epoch lasts far longer than its session. */
  private static final Duration RENEWAL = Duration.ofSeconds(10);

  private record Told(Map<String, Cursor> cursors, Leadership leadership) {}

  private final String pipeline;
  private final String group;
  private final boolean named;

  /** Whether a later job may start from it. */
  private final boolean reliedOn;

  private final Topics topics;
  private final BrokerClient client;
  private @Nullable GroupMember member;
  private final ScheduledExecutorService renewals =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("kafka-group").factory());

  /**
   * The last cursors of a running pipeline, and whether they came since the last renewal was due.
   */
  private @Nullable Told told;

  private boolean toldLately;

  GroupWriter(Address address) {
    var settings = new Settings(address, KafkaSource.OPTIONS);
    pipeline = address.pipeline();
    group = KafkaSource.group(settings, address);
    named = !settings.option("group", "").isEmpty();
    reliedOn = named || settings.option("start", "").equals("group");
    topics = new Topics(settings);
    client = new BrokerClient(settings);
    var _ =
        renewals.scheduleWithFixedDelay(
            this::renew, RENEWAL.toSeconds(), RENEWAL.toSeconds(), TimeUnit.SECONDS);
  }

  @Override
  public synchronized void committed(Map<String, Cursor> cursors, Leadership leadership)
      throws IOException {
    told = null;
    write(cursors, leadership, /* last= */ false);
    told = member == null ? null : new Told(cursors, leadership);
    toldLately = true;
  }

  private synchronized void renew() {
    if (told != null && !toldLately) {
      try {
        write(told.cursors, told.leadership, /* last= */ false);
      } catch (IOException | RuntimeException e) {
        LOG.debug("The group of {} was not renewed: {}", pipeline, e.getClass());
        // It may have joined for a leader that has been replaced, and must then never write.
        try {
          leave();
        } catch (IOException | RuntimeException _) {
          // Its session will end by itself.
        }
      }
    }
    toldLately = false;
  }

  /**
   * Returns once the group has the cursors and no member. A refusal is let pass only if no job
   * could go wrong for it: nothing relies on the group, or there is no such topic or group.
   */
  @Override
  public synchronized void settle(Map<String, Cursor> cursors, Leadership leadership)
      throws IOException {
    told = null;
    try {
      write(cursors, leadership, /* last= */ true);
      leave();
    } catch (IOException | ApiException e) {
      Throwable cause = e instanceof ApiException ? e : e.getCause();
      if (cause == null || !isRefusal(cause)) {
        throw e;
      }
      if (reliedOn && !(cause instanceof UnknownTopicOrPartitionException)) {
        throw new IOException(
            "Kafka refuses the last offsets of the group %s, so a job that started from it would read records again: %s"
                .formatted(group, cause.getMessage()));
      }
      LOG.warn("Kafka refused the last offsets of {}: {}", pipeline, cause.getClass());
    }
  }

  private void write(Map<String, Cursor> cursors, Leadership leadership, boolean last)
      throws IOException {
    Map<TopicPartition, Topics.Place> places = topics.await(topics.partitions());
    for (int tries = 0; tries < MOST_TRIES; tries++) {
      boolean joinedEarlier = member != null;
      try {
        if (member == null) {
          if (!mayJoin()) {
            return;
          }
          member = new GroupMember(client, topics.anyBroker(), group, List.copyOf(places.keySet()));
          leadership.check();
        }
        Map<TopicPartition, OffsetAndMetadata> offsets = offsets(cursors, places);
        if (last) {
          dropOvertaken(offsets, leadership.mayHaveGoneBack());
        }
        if (!offsets.isEmpty()) {
          member.commit(offsets);
        }
        return;
      } catch (IOException | RetriableException e) {
        // The coordinator that it knew may have moved or died since.
        if (!joinedEarlier || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        member = null;
      } catch (ApiException e) {
        if (!GroupMember.hasLapsed(e)) {
          throw e;
        }
        member = null;
      }
    }
    throw new IOException("other inputs keep taking the group " + group + " over");
  }

  /** Returns false if Kafka can have no groups, and throws if other consumers use this one. */
  private boolean mayJoin() throws IOException {
    if (!named && hasNoGroups()) {
      return false;
    }
    try {
      if (topics.hasMembersBesides(group, GroupMember.INSTANCE_ID)) {
        throw new GroupNotEmptyException("other consumers are members of the group " + group);
      }
      return true;
    } catch (IOException e) {
      // Being asked has made the broker set its groups up, if it can.
      if (!hasNoGroups()) {
        throw new IOException("can't read the group " + group, e.getCause());
      }
      throw new UnknownTopicOrPartitionException("Kafka has no consumer groups", e);
    }
  }

  private boolean hasNoGroups() throws IOException {
    return topics.lacksGroups() && !topics.canHaveGroups();
  }

  /** Leaves out a cursor of a topic that has been deleted and made again. */
  private Map<TopicPartition, OffsetAndMetadata> offsets(
      Map<String, Cursor> cursors, Map<TopicPartition, Topics.Place> places) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    cursors.forEach((name, at) -> {
      TopicPartition partition = KafkaSource.parse(name);
      CursorNote note = CursorNote.of(at);
      if (KafkaSource.isOf(note.topicId(), places.get(partition))) {
        Optional<Integer> epoch = Optional.of(note.leaderEpoch()).filter(it -> it >= 0);
        offsets.put(partition, new OffsetAndMetadata(at.offset(), epoch, pipeline));
      }
    });
    return offsets;
  }

  /**
   * Another pipeline, such as a fork or a namesake in another store, may have carried on in the
   * group since this one ended.
   */
  private void dropOvertaken(
      Map<TopicPartition, OffsetAndMetadata> offsets, boolean mayHaveGoneBack) throws IOException {
    Map<TopicPartition, OffsetAndMetadata> known = topics.offsetsOf(group);
    offsets
        .entrySet()
        .removeIf(own -> {
          OffsetAndMetadata had = known.get(own.getKey());
          return had != null
              && !(mayHaveGoneBack && had.metadata().equals(pipeline))
              && had.offset() > own.getValue().offset();
        });
  }

  /** Whether asking again would not help. A login may fail only because its issuer is down. */
  private static boolean isRefusal(Throwable cause) {
    return cause instanceof UnknownTopicOrPartitionException
        || (cause instanceof ApiException
            && !(cause instanceof RetriableException || cause instanceof AuthenticationException));
  }

  private void leave() throws IOException {
    GroupMember leaving = member;
    member = null;
    if (leaving != null) {
      leaving.leave();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    told = null;
    renewals.shutdown();
    try (topics;
        client) {
      leave();
    }
  }
}
