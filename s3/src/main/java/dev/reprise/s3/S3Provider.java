package dev.reprise.s3;

import dev.reprise.store.Store;
import dev.reprise.store.Stores;

/** Opens {@code s3://} URLs. */
public final class S3Provider implements Stores.Provider {
  @Override
  public String scheme() {
    return "s3";
  }

  @Override
  public Store open(String url) {
    return new S3Store(S3Url.parse(url), S3Store.PATIENCE);
  }
}
