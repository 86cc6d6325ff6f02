package dev.reprise.plugins.postgres;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.CompletableFuture;
import javax.net.SocketFactory;

/** Gives the driver, which connects them itself, sockets whose timeout also bounds a write. */
public final class TimedSockets extends SocketFactory {
  /** The driver polls with a timeout of a millisecond, and TLS may write during a read. */
  private static final int LEAST_MILLIS = 1000;

  /** A slow link has the whole timeout for each piece of a large value. */
  private static final int PIECE_BYTES = 64 << 10;

  private static final class TimedSocket extends Socket {
    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] bytes, int from, int length) throws IOException {
          for (int done = 0; done < length; done += PIECE_BYTES) {
            writeInTime(out, bytes, from + done, Math.min(PIECE_BYTES, length - done));
          }
        }
      };
    }

    private void writeInTime(OutputStream out, byte[] bytes, int from, int length)
        throws IOException {
      var late = new CompletableFuture<Boolean>();
      if (getSoTimeout() > 0) {
        var _ =
            late.completeOnTimeout(true, Math.max(LEAST_MILLIS, getSoTimeout()), MILLISECONDS)
                .thenAccept(this::closeIf);
      }
      try {
        out.write(bytes, from, length);
      } catch (IOException e) {
        throw late.isDone() ? new SocketTimeoutException("Write timed out") : e;
      } finally {
        late.complete(false);
      }
    }

    private void closeIf(boolean late) {
      try {
        if (late) {
          close();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Override
  public Socket createSocket() {
    return new TimedSocket();
  }

  @Override
  public Socket createSocket(String host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(String host, int port, InetAddress local, int localPort) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) {
    throw new UnsupportedOperationException();
  }
}
