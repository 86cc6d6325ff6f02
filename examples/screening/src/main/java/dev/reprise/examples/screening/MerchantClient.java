package dev.reprise.examples.screening;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Lookup;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/** Asks a service for a merchant's category. A replay never makes one of these. */
final class MerchantClient implements Lookup.Client<String, String> {
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final String url;
  private final String token;
  private final Lookup.Secrets secrets;

  MerchantClient(String url, String token, Lookup.Secrets secrets) {
    this.url = url;
    this.token = token;
    this.secrets = secrets;
  }

  @Override
  public String ask(String merchant) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "?" + URLEncoder.encode(merchant, UTF_8)))
            .header("Authorization", "Bearer " + secrets.resolve(token))
            .build();
    HttpResponse<String> response = http.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException("HTTP " + response.statusCode() + ": " + response.body());
    }
    return response.body();
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
