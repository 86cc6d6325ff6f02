package dev.reprise.s3;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;

/**
 * A blocking TLS connection that hands the kernel many records at a time, from buffers small enough
 * to stay in a core's cache. As a stream it gives what the server sends. One thread at a time uses
 * it.
 */
final class TlsSocket extends InputStream {
  private static final int PIECE_BYTES = 64 << 10;
  private static final int SEND_BYTES = 272 << 10;

  private final Arena memory = Arena.ofAuto();
  private final SplicingSocket socket = new SplicingSocket(memory);
  private final ByteBuffer unsent = memory.allocate(SEND_BYTES).asByteBuffer();
  private final ByteBuffer received = ByteBuffer.allocate(PIECE_BYTES);
  private final ByteBuffer unread = ByteBuffer.allocate(PIECE_BYTES).flip();
  private final SSLEngine engine;

  TlsSocket(SslContext tls, String host, int port) {
    engine = tls.newEngine(ByteBufAllocator.DEFAULT, host, port);
  }

  /** Fails unless the server's certificate is trusted, and is for the host. */
  void connect(Duration patience) throws IOException {
    socket.connect(InetAddress.getAllByName(engine.getPeerHost()), engine.getPeerPort(), patience);
    engine.beginHandshake();
    while (true) {
      HandshakeStatus status = engine.getHandshakeStatus();
      if (status == HandshakeStatus.NOT_HANDSHAKING || status == HandshakeStatus.FINISHED) {
        return;
      } else if (!advance()) {
        throw new EOFException("the server hung up during the TLS handshake");
      }
    }
  }

  /** Sends a buffer's remaining bytes, some only with the next read. Its position stays. */
  void write(ByteBuffer content) throws IOException {
    for (ByteBuffer rest = content.duplicate(); rest.hasRemaining(); ) {
      if (wrap(rest).bytesConsumed() == 0 && !advance()) {
        throw new EOFException("the server hung up");
      }
    }
  }

  @Override
  public int read() throws IOException {
    byte[] one = new byte[1];
    return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    while (!unread.hasRemaining()) {
      if (!advance()) {
        return -1;
      }
    }
    int count = Math.min(length, unread.remaining());
    unread.get(into, offset, count);
    return count;
  }

  /** Does what the engine needs next, or else reads. Returns false once the server has closed. */
  private boolean advance() throws IOException {
    switch (engine.getHandshakeStatus()) {
      case NEED_TASK -> engine.getDelegatedTask().run();
      case NEED_WRAP -> wrap(ByteBuffer.allocate(0));
      default -> {
        return unwrap();
      }
    }
    return true;
  }

  private SSLEngineResult wrap(ByteBuffer bytes) throws IOException {
    if (unsent.remaining() < engine.getSession().getPacketBufferSize()) {
      flush();
    }
    SSLEngineResult result = engine.wrap(bytes, unsent);
    if (result.getStatus() != SSLEngineResult.Status.OK) {
      throw new SSLException("can't send over TLS: " + result.getStatus());
    }
    return result;
  }

  private boolean unwrap() throws IOException {
    flush();
    SSLEngineResult result = engine.unwrap(received.flip(), unread.compact());
    received.compact();
    unread.flip();
    return switch (result.getStatus()) {
      case OK -> result.bytesConsumed() > 0 || result.bytesProduced() > 0 || receive();
      case BUFFER_UNDERFLOW -> receive();
      case BUFFER_OVERFLOW -> throw new SSLException("the server sent more than was asked for");
      case CLOSED -> false;
    };
  }

  private boolean receive() throws IOException {
    byte[] more = socket.receive();
    received.put(more);
    return more.length > 0;
  }

  /** What could not be sent is dropped, so that the server's refusal can still be read. */
  private void flush() throws IOException {
    try {
      socket.write(unsent.flip());
    } finally {
      unsent.clear();
    }
  }

  void hangUp() {
    socket.hangUp();
  }

  @Override
  public void close() throws IOException {
    ReferenceCountUtil.release(engine);
    socket.close();
  }
}
