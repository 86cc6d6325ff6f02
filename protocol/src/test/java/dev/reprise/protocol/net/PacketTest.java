package dev.reprise.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.engine.output.ReadingPositions;
import dev.reprise.engine.output.Stamps;
import dev.reprise.fixtures.Fuzz;
import dev.reprise.protocol.Ban;
import dev.reprise.protocol.Checkup;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Roll;
import dev.reprise.protocol.Roster;
import dev.reprise.protocol.WantedLogs;
import dev.reprise.runtime.ProcessorShare;
import dev.reprise.runtime.ProcessorWatch;
import dev.reprise.runtime.Report;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.runtime.exchange.Standing;
import dev.reprise.store.manifest.Fence;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class PacketTest {
  private static final String SAMPLE =
      "00000035" // length of the headers
          + "0101610168050200" // HELLO from a, at h:5, with 2 cores
          + "0202" // MESSAGE of 2 bytes
          + "0303702f31" // ATTEMPT p/1
          + "0a02020a03" // POSITIONS 5 and 3
          + "040102d00f03" // BATCH for task 1, channel 2, at 1000, of 3 bytes
          + "0102" // whose stamps are all 1 ms before their records
          + "09010200" // TIME of shuffle 1, producer 2, at 1000
          + "05010202070101" // BARRIER at 1001, ending epoch 7, naming one operator
          + "73" // s
          + "01" // and holding the next epoch back
          + "010173010408" // with one standing: s is idle at 2, and owes results after 4
          + "060304038004" // GRANT for task 3, route 4, at 999, of 512 bytes
          + "0809"
          + "010203";

  private final List<String> frames = new ArrayList<>();

  @Test
  void theFormatIsAsDrawn() {
    PacketWriter packet =
        new PacketWriter()
            .hello(new Member("a", "h", 5, 2), false)
            .message(new byte[] {8, 9})
            .attempt("p/1");
    var stamps = new Stamps.Writer();
    stamps.add(1001, 1000);
    var standings = Map.of("s", new Standing(Standing.State.IDLE, 2, 4));
    var positions = new ReadingPositions.Writer();
    positions.add(5);
    positions.add(3);
    packet.deliver(
        1, 2, Batch.copyOf(Bytes.of(new byte[] {1, 2, 3}), stamps.take(), positions.take(), 1000));
    packet.announce(1, 2, 1000, null);
    packet.announce(1, 2, 1001, new Barrier(7, Set.of("s"), true, standings));
    packet.grant(3, 4, 512, 999);

    assertThat(ByteBufUtil.hexDump(packet.finish(UnpooledByteBufAllocator.DEFAULT)))
        .isEqualTo(SAMPLE);
  }

  @Test
  void aPacketMayArriveAByteAtATime() {
    EmbeddedChannel channel = reader();
    for (byte next : HexFormat.of().parseHex("00000000" + SAMPLE)) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {next}));
    }

    assertThat(frames)
        .containsExactly(
            "hello a h:5",
            "message [8, 9]",
            "attempt p/1",
            "positions [5, 3]",
            "batch 1 2 [1, 2, 3] 1000 null",
            "time 1 2 1000 null",
            "time 1 2 1001 Barrier[epoch=7, captureNext=[s], holds=true,"
                + " standings={s=Standing[state=IDLE, watermark=2, owedAfter=4]}, inputs={},"
                + " places=[]]",
            "grant 3 4 512 999");
  }

  @Test
  void aMalformedPacketIsRefusedAndNothingAfterItIsRead() {
    for (String bad :
        List.of(
            "7fffffff", // headers past the limit
            "ffffffff",
            "0000000602ffffffff07", // a payload past the limit
            "000000050401020000", // a batch of no attempt
            "00000003017f61", // text longer than the headers
            "0000000100")) {
      EmbeddedChannel channel = reader();
      assertThatThrownBy(() -> feed(channel, HexFormat.of().parseHex(bad + SAMPLE)))
          .as(bad)
          .hasCauseInstanceOf(Malformed.class);
      feed(channel, HexFormat.of().parseHex(SAMPLE));
      assertThat(frames).isEmpty();
    }
  }

  @Test
  void randomDamageIsReadOrRefusedButNeverCrashesTheReader() {
    var refused = new AtomicInteger();
    String query =
        ByteBufUtil.hexDump(
            new PacketWriter().query("q", new byte[] {7}).finish(UnpooledByteBufAllocator.DEFAULT));
    Fuzz.run(
        5_000,
        fuzz -> {
          try {
            feed(reader(), fuzz.damage(HexFormat.of().parseHex(SAMPLE + query + SAMPLE)));
          } catch (DecoderException e) {
            assertThat(e).hasCauseInstanceOf(Malformed.class);
            refused.incrementAndGet();
          }
        });
    assertThat(refused).hasPositiveValue();
  }

  @Test
  void aDamagedMessageIsReadOrRefused() {
    var members = List.of(new Member("a", "h", 5, 2));
    List<ControlMessage> sound =
        List.of(
            new ControlMessage.Orders(
                1,
                new Roster.Change(
                    1,
                    1,
                    2,
                    members,
                    List.of("b"),
                    List.of("a"),
                    Map.of("c", new Roster.Sickness("slow", false, 0.1))),
                Map.of("p", new Fence(1, 1)),
                Map.of(),
                new ControlMessage.Advice(
                    true,
                    List.of("h:5"),
                    Map.of("p", new ControlMessage.Move("h:6", members.getFirst())),
                    Map.of("q", List.of("h:5")),
                    Map.of(
                        "p",
                        List.of(
                            new ControlMessage.SlowNode(
                                new Member("a", "h", 1, 2), null, new Ban(-5, 2))))),
                1,
                false,
                false,
                5,
                9,
                List.of("p"),
                List.of("a")),
            new ControlMessage.Heartbeat(
                1,
                2,
                3,
                Map.of("p", new Fence(1, 1)),
                Map.of(),
                Map.of(),
                Map.of("p", new ControlMessage.Demand(Map.of("a", 0.5), true)),
                true,
                new ControlMessage.Condition(
                    true,
                    1,
                    new Checkup(
                        new ProcessorShare(1, 0.5, "0-3"),
                        new Checkup.Write(1, null, true),
                        new Checkup.Write(2, "no", false),
                        3),
                    new ProcessorWatch.Reading(0.1, "0-3", 900)),
                false,
                false,
                4,
                5,
                Map.of("p", 9L),
                new ControlMessage.Leadership(List.of("p"), List.of("q"), true)),
            new ControlMessage.Canvassed(1, true),
            new ControlMessage.Steer(
                "p",
                1,
                true,
                new Barrier(7, Set.of("s")),
                new WantedLogs(2, 7, List.of(new WantedLogs.Run(1, 3, 5)), true),
                true,
                new Roll(2, Map.of(4, members.getFirst()), List.of(4)),
                new ControlMessage.TakeOver(6, List.of()),
                1,
                true),
            new ControlMessage.LogsHeld(
                "p",
                1,
                new Member("n", "host", 1, 2),
                3,
                Map.of(3L, 2),
                List.of(new Report.Recorded(3, List.of(), List.of(), Map.of("in", "lost")))),
            new ControlMessage.Abandoned("p", 1, "why", members.getFirst()));
    Fuzz.run(
        500,
        fuzz -> {
          try {
            ControlMessage read =
                Messages.decode(fuzz.damageJson(Messages.encode(fuzz.oneOf(sound))));
            assertThat(Messages.decode(Messages.encode(read))).isEqualTo(read);
          } catch (IOException refusal) {
            assertThat(refusal.getMessage()).isNotBlank();
          }
        });
  }

  private static void feed(EmbeddedChannel channel, byte[] bytes) {
    channel.writeInbound(Unpooled.wrappedBuffer(bytes));
  }

  private EmbeddedChannel reader() {
    return new EmbeddedChannel(new PacketReader(new Transcript()));
  }

  private final class Transcript implements PacketReader.Frames, Peer {
    @Override
    public void hello(Member caller, boolean forMessages) {
      frames.add("hello " + caller.id() + " " + caller);
    }

    @Override
    public void message(byte[] message) {
      frames.add("message " + Arrays.toString(message));
    }

    @Override
    public void query(String name, byte[] request) {
      frames.add("query " + name + " " + Arrays.toString(request));
    }

    @Override
    public Peer attempt(String name) {
      frames.add("attempt " + name);
      return this;
    }

    @Override
    public void deliver(int task, int channel, Batch batch) {
      if (!batch.positions().isEmpty()) {
        frames.add("positions " + Arrays.toString(batch.positions().toArray()));
      }
      frames.add(
          "batch %d %d %s %d %s"
              .formatted(
                  task,
                  channel,
                  Arrays.toString(Arrays.copyOf(batch.array(), batch.length())),
                  batch.watermark(),
                  batch.barrier()));
    }

    @Override
    public void announce(int shuffle, int producer, long watermark, Barrier barrier) {
      frames.add("time %d %d %d %s".formatted(shuffle, producer, watermark, barrier));
    }

    @Override
    public void grant(int task, int route, int bytes, long consumerWatermark) {
      frames.add("grant %d %d %d %d".formatted(task, route, bytes, consumerWatermark));
    }

    @Override
    public void stopped(int seat, long millis) {
      frames.add("stopped " + seat + " " + millis);
    }
  }
}
