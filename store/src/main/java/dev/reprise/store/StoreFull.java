package dev.reprise.store;

import java.io.IOException;

/** The store refused a write for lack of space. Deleting objects may let it through. */
public final class StoreFull extends IOException {
  private static final long serialVersionUID = 1;

  public StoreFull(String url, String detail) {
    super("the store " + url + " is full: " + detail);
  }
}
