package dev.reprise.connect;

import dev.reprise.api.connect.InputRules;
import dev.reprise.connect.source.FileChoices;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an upgrade may change in an input folder's URL. */
final class FolderInputRules implements InputRules {
  /**
   * A bounded folder's files were chosen when it was submitted, and its format says what a cursor
   * counts.
   */
  @Override
  public String identity(String url) {
    FolderUrl folder = FolderUrl.parse(url);
    return folder.follow()
        ? folder.folder() + "?follow=true"
        : "%s?files=%s&format=%s"
            .formatted(
                folder.folder(),
                FolderUrl.pattern(url),
                FolderUrl.choices(url, FileChoices.NONE.formats()).format());
  }

  @Override
  public String inherited(String url, boolean byAFork) {
    return FolderUrl.withoutLapsed(url);
  }

  @Override
  public boolean changesRecords(String option, @Nullable String recorded, @Nullable String value) {
    return !List.of(
            "lost", "put-back", "answered", "repeats", "replaced", "copies", "others", "every")
        .contains(option);
  }
}
