package dev.reprise.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.Unavailable;
import java.net.UnknownHostException;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.core.exception.SdkClientException;

class S3ErrorsTest {
  @Test
  void aFailedLookupMayPassHoweverItIsWrapped() {
    var lookup = SdkClientException.create("no endpoint", new UnknownHostException("s3"));
    var failure = SdkClientException.create("unable to execute", lookup);
    assertThat(S3Errors.explain("a", S3Url.parse("s3://b"), failure))
        .isInstanceOf(Unavailable.class);
  }
}
