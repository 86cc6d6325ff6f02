package dev.reprise.api;

import java.time.Duration;

/** Event-time windows of one length, aligned to the Unix epoch. */
public record Windows(long sizeMillis, long slideMillis) {
  public Windows {
    if (slideMillis <= 0 || sizeMillis < slideMillis) {
      throw new IllegalArgumentException(
          "a window's slide must be at least 1 ms and at most its size, but size is %d ms and slide is %d ms"
              .formatted(sizeMillis, slideMillis));
    }
  }

  /** Windows that follow each other without overlap. */
  public static Windows tumbling(Duration size) {
    return sliding(size, size);
  }

  /** Windows of length {@code size}, one every {@code slide}. */
  public static Windows sliding(Duration size, Duration slide) {
    return new Windows(size.toMillis(), slide.toMillis());
  }
}
