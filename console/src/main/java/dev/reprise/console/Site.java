package dev.reprise.console;

import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Answers GET requests, which whoever calls it has already authorised. */
@FunctionalInterface
public interface Site {
  /** What comes before a body. With a {@code download} name, a browser saves the body as that. */
  record Head(int status, String contentType, @Nullable String download) {}

  /** Takes an answer's head, and returns where its body goes. */
  @FunctionalInterface
  interface Reply {
    OutputStream begin(Head head) throws IOException;
  }

  /** Throwing after the reply has begun means that its body is incomplete. */
  void get(URI target, Reply reply) throws IOException;
}
