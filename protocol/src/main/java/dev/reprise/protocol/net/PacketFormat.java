package dev.reprise.protocol.net;

/**
 * What an authenticated connection carries: packets, each of any number of frames. Headers come
 * first, so that a reader can copy each payload from the socket's buffer straight to its own array.
 *
 * <pre>
 * packet:  | length of the headers: 4 bytes | headers | payloads, in their headers' order |
 *
 * HELLO    | 1 | id | host | port | cores | 1 if only messages follow |   comes first
 * MESSAGE  | 2 | payload length |                        for the control plane
 * ATTEMPT  | 3 | name |                                  owns the frames after it in this packet
 * BATCH    | 4 | task | channel | watermark | payload length | count | that many stamps |
 * BARRIER  | 5 | as TIME | epoch | count | that many operators' names | 1 if it holds | standings |
 * GRANT    | 6 | shuffle | consumer | watermark | bytes |
 * QUERY    | 7 | name | payload length |                 is answered by an attempt of that name
 * PIECE    | 8 | payload length |                        goes in front of the next batch's payload
 * TIME     | 9 | shuffle | producer | watermark |        for all the node's consumers
 * POSITIONS| 10 | as ReadingPositions draws them |       of the next batch; from feature level 7
 * PLACES   | 11 | count | that many seats |              of the next barrier; from feature level 7
 * HANDOVER | 12 | task | payload length |                in JSON; from feature level 7
 * SOURCE   | 13 | payload length |                       a note in JSON; from feature level 8
 * STOPPED  | 14 | seat, milliseconds: zigzag |           from feature level 8
 * PROOF    | 64 | payload length |                       of the cluster's secret, once that has changed
 * HURRY    | 65 |                                        answer without delay; from feature level 8
 * </pre>
 *
 * <p>Standings are a count, and for each operator its name, state, watermark and the time after
 * which it owes results.
 *
 * <p>Numbers are varints, and text is its length and its UTF-8. A watermark is the zigzag of its
 * difference from the one before it in the packet. An empty packet shows that the sender is alive.
 */
final class PacketFormat {
  static final int VERSION = 6;

  static final int HELLO = 1;
  static final int MESSAGE = 2;
  static final int ATTEMPT = 3;
  static final int BATCH = 4;
  static final int BARRIER = 5;
  static final int GRANT = 6;
  static final int QUERY = 7;
  static final int PIECE = 8;
  static final int TIME = 9;
  static final int POSITIONS = 10;
  static final int PLACES = 11;
  static final int HANDOVER = 12;
  static final int SOURCE = 13;
  static final int STOPPED = 14;
  static final int PROOF = 64;
  static final int HURRY = 65;

  static final int MAX_HEADERS_BYTES = 1 << 20;
  static final int MAX_PAYLOAD_BYTES = 128 << 20;

  private PacketFormat() {}
}
