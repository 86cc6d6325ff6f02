package dev.reprise.s3;

import dev.reprise.store.Pace;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;

/**
 * Has the SDK's own client keep to a write's {@link Pace}. The SDK also reads a body to sign it, so
 * only here is a read sure to be for the network.
 */
record PacedClient(SdkHttpClient http) implements SdkHttpClient {
  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest call) {
    long length =
        call.httpRequest().firstMatchingHeader("Content-Length").map(Long::parseLong).orElse(0L);
    ContentStreamProvider body = call.contentStreamProvider().orElse(null);
    if (body == null || !Pace.of(length).isPaced()) {
      return http.prepareRequest(call);
    }
    return http.prepareRequest(
        HttpExecuteRequest.builder()
            .request(call.httpRequest())
            .metricCollector(call.metricCollector().orElse(null))
            .contentStreamProvider(() -> paced(body.newStream(), Pace.of(length)))
            .build());
  }

  private static InputStream paced(InputStream body, Pace pace) {
    return new FilterInputStream(body) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count = super.read(into, offset, pace.await(length));
        pace.wrote(Math.max(0, count));
        return count;
      }
    };
  }

  @Override
  public String clientName() {
    return http.clientName();
  }

  @Override
  public void close() {
    http.close();
  }
}
