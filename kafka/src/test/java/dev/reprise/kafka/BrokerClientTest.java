package dev.reprise.kafka;

import static org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType.GROUP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Address;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against a broker that names itself as a coordinator three requests before it acts as one. */
class BrokerClientTest {
  private static final HeartbeatRequest.Builder HEARTBEAT =
      new HeartbeatRequest.Builder(new HeartbeatRequestData().setGroupId("group"));

  @AutoClose private final ServerSocket server;
  @AutoClose private final BrokerClient client;
  private final Node broker;
  private final AtomicInteger heartbeats = new AtomicInteger();
  private final AtomicInteger toDrop = new AtomicInteger();

  BrokerClientTest() throws IOException {
    server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
    broker = new Node(1, "127.0.0.1", server.getLocalPort());
    var patient =
        Map.of(
            "request.timeout.ms", "300000",
            "socket.connection.setup.timeout.ms", "300000",
            "socket.connection.setup.timeout.max.ms", "300000");
    var address = new Address("127.0.0.1:" + broker.port() + "/topic", patient, "test", "out");
    client = new BrokerClient(new Settings(address, List.of()));
    Thread.ofPlatform().daemon().start(this::accept);
  }

  @Test
  void aCoordinatorThatWasJustNamedIsWaitedFor() throws IOException {
    client.call(client.coordinator(GROUP, "group", broker), HEARTBEAT);
    assertThat(heartbeats).hasValue(4);
  }

  @Test
  void anyOtherIsGivenUpAtOnce() {
    assertThatThrownBy(() -> client.call(broker, HEARTBEAT))
        .isInstanceOf(NotCoordinatorException.class);
    assertThat(heartbeats).hasValue(1);
  }

  /** The client's pauses between so many connections add up to well over a second. */
  @Test
  void aBrokerThatDropsABurstOfConnectionsIsWaitedFor() throws IOException {
    toDrop.set(9);
    assertThat(client.ask(Map.of(broker, HEARTBEAT))).hasSize(1);
  }

  @Test
  @Timeout(200)
  void aBrokerThatHasLeftTheClusterIsNotWaitedFor() throws IOException {
    try (var silent = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      var left = new Node(2, "127.0.0.1", silent.getLocalPort());
      assertThatThrownBy(() -> client.ask(Map.of(left, HEARTBEAT)))
          .hasMessageContaining("can't reach");
    }
  }

  private void accept() {
    try {
      while (true) {
        Socket socket = server.accept();
        if (toDrop.getAndDecrement() > 0) {
          socket.close();
        } else {
          Thread.ofPlatform().daemon().start(() -> serve(socket));
        }
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private void serve(Socket socket) {
    try (socket) {
      var in = new DataInputStream(socket.getInputStream());
      var out = new DataOutputStream(socket.getOutputStream());
      while (true) {
        var request = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
        ResponseHeader header = request.toResponseHeader();
        byte[] bytes =
            Utils.toArray(
                RequestUtils.serialize(
                    header.data(),
                    header.headerVersion(),
                    answer(request.apiKey()),
                    request.apiVersion()));
        out.writeInt(bytes.length);
        out.write(bytes);
      }
    } catch (IOException closed) {
      // The test is over.
    }
  }

  private ApiMessage answer(ApiKeys question) {
    return switch (question) {
      case API_VERSIONS -> {
        var versions = new ApiVersionsResponseData();
        for (ApiKeys key : List.of(ApiKeys.FIND_COORDINATOR, ApiKeys.HEARTBEAT, ApiKeys.METADATA)) {
          versions.apiKeys().add(ApiVersionsResponse.toApiVersion(key));
        }
        yield versions;
      }
      case METADATA -> {
        var cluster = new MetadataResponseData().setClusterId("cluster").setControllerId(1);
        cluster
            .brokers()
            .add(
                new MetadataResponseBroker()
                    .setNodeId(1)
                    .setHost(broker.host())
                    .setPort(broker.port()));
        yield cluster;
      }
      case FIND_COORDINATOR ->
          FindCoordinatorResponse.prepareResponse(Errors.NONE, "group", broker).data();
      default -> {
        Errors error = heartbeats.incrementAndGet() <= 3 ? Errors.NOT_COORDINATOR : Errors.NONE;
        yield new HeartbeatResponseData().setErrorCode(error.code());
      }
    };
  }
}
