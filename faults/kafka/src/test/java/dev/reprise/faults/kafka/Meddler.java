package dev.reprise.faults.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;

/** Ends the transaction that an id has open now, behind its producer's back. */
final class Meddler {
  private final Admin admin;
  private final String id;
  private final TransactionDescription open;

  Meddler(Admin admin, String id) throws Exception {
    this.admin = admin;
    this.id = id;
    open = admin.describeTransactions(List.of(id)).description(id).get();
  }

  /** Does in one partition what a coordinator should do in all. Returns the broker's answer. */
  Errors end(TopicPartition partition, TransactionResult result) throws Exception {
    String topic = partition.topic();
    var places = admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic).partitions();
    var marker =
        new WriteTxnMarkersRequest.TxnMarkerEntry(
            open.producerId(),
            (short) open.producerEpoch(),
            coordinatorEpoch(partition),
            result,
            List.of(partition),
            (short) 1);
    return ask(
        places.get(partition.partition()).leader(),
        new WriteTxnMarkersRequest.Builder(List.of(marker)).build((short) 1));
  }

  private int coordinatorEpoch(TopicPartition partition) throws Exception {
    var all = admin.describeProducers(List.of(partition)).partitionResult(partition).get();
    return all.activeProducers().stream()
        .filter(state -> state.producerId() == open.producerId())
        .mapToInt(state -> state.coordinatorEpoch().orElse(0))
        .max()
        .orElse(0);
  }

  /** Asks the coordinator to commit, and returns once it says that it has. */
  void commit() throws Exception {
    var end =
        new EndTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(open.producerId())
            .setProducerEpoch((short) open.producerEpoch())
            .setCommitted(true);
    Node coordinator =
        admin.describeCluster().nodes().get().stream()
            .filter(node -> node.id() == open.coordinatorId())
            .findFirst()
            .orElseThrow();
    var request = new EndTxnRequest.Builder(end, false).build((short) 3);
    assertThat(ask(coordinator, request)).isEqualTo(Errors.NONE);
    Rig.eventually(() -> ask(coordinator, request) == Errors.NONE);
  }

  private static Errors ask(Node broker, AbstractRequest request) throws IOException {
    var header = new RequestHeader(request.apiKey(), request.version(), "meddler", 1);
    ByteBuffer bytes = request.serializeWithHeader(header);
    try (var socket = new Socket(broker.host(), broker.port())) {
      var out = new DataOutputStream(socket.getOutputStream());
      out.writeInt(bytes.remaining());
      out.write(bytes.array(), bytes.arrayOffset(), bytes.remaining());
      var in = new DataInputStream(socket.getInputStream());
      var answer = ByteBuffer.wrap(in.readNBytes(in.readInt()));
      return AbstractResponse.parseResponse(answer, header)
          .errorCounts()
          .keySet()
          .iterator()
          .next();
    }
  }
}
