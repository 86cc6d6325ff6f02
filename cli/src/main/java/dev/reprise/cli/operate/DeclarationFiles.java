package dev.reprise.cli.operate;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.cli.terminal.Units;
import dev.reprise.client.Declaration;
import dev.reprise.store.Url;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.Tag;

/** Reads the files that {@code reprise apply} is given. */
final class DeclarationFiles {
  private DeclarationFiles() {}

  /** The pipelines in these files, and in the YAML files under these folders. */
  static List<Declaration> read(List<Path> paths) throws IOException {
    List<Declaration> all = new ArrayList<>();
    Map<String, Path> declaredIn = new HashMap<>();
    for (Path path : paths) {
      for (Path file : Files.isDirectory(path) ? yamlUnder(path) : List.of(path)) {
        for (Declaration each : inFile(file)) {
          Path other = declaredIn.put(each.name(), file);
          if (other != null) {
            throw new IllegalArgumentException(
                "%s is declared in %s, and again in %s".formatted(each.name(), other, file));
          }
          all.add(each);
        }
      }
    }
    if (all.isEmpty()) {
      throw new IllegalArgumentException("no pipeline is declared in " + paths);
    }
    return all;
  }

  private static List<Path> yamlUnder(Path folder) throws IOException {
    List<Path> files = new ArrayList<>();
    try (var entries = Files.newDirectoryStream(folder, "[!.]*")) {
      for (Path entry : entries) {
        if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
          files.addAll(yamlUnder(entry));
        } else if (entry.toString().matches("(?s).*\\.ya?ml")) {
          files.add(entry);
        }
      }
    }
    Collections.sort(files);
    return files;
  }

  private static List<Declaration> inFile(Path file) throws IOException {
    var options = new LoaderOptions();
    options.setMergeOnCompose(true);
    options.setMaxAliasesForCollections(100_000);
    List<Declaration> found = new ArrayList<>();
    try (var text = Files.newBufferedReader(file)) {
      for (Node document : new Yaml(options).composeAll(text)) {
        if (!document.getTag().equals(Tag.NULL)) {
          found.add(declaration(new YamlFields(document), file.toAbsolutePath()));
        }
      }
    } catch (YAMLException | IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
    return found;
  }

  private static Declaration declaration(YamlFields fields, Path file) {
    String name = fields.required("name");
    Path code = file.resolveSibling(fields.required("code")).normalize();
    Parallelism parallelism =
        requireNonNullElse(
            fields.optional("parallelism", new Parallelism.Converter()::convert),
            Parallelism.DEFAULT);
    Duration freshness = fields.optional("freshness", Units::duration);
    List<String> capture = fields.list("capture");
    var declared =
        new Declaration(
            name,
            code,
            fields.map("parameters"),
            beside(file, fields.map("inputs")),
            beside(file, fields.map("outputs")),
            parallelism.tasks(),
            parallelism.scaling(),
            EpochTime.beside(freshness, fields.optional("epoch", new EpochTime()::convert)),
            freshness,
            capture != null && capture.size() == 1
                ? SubmitCommand.operators(capture.getFirst())
                : capture,
            fields.optional("retention", Units::duration),
            fields.optional("capture-budget", text -> Units.size(text).bytes()),
            requireNonNullElse(fields.list("drop"), List.of()),
            fields.optional("state", DeclarationFiles::isStopped));
    fields.refuseOthers();
    return declared;
  }

  private static Map<String, String> beside(Path file, Map<String, String> urls) {
    urls.replaceAll((name, url) ->
        !url.isBlank() && Url.isPath(url, name) ? file.resolveSibling(url).toString() : url);
    return urls;
  }

  private static boolean isStopped(String state) {
    return switch (state) {
      case "stopped" -> true;
      case "running" -> false;
      default -> throw new IllegalArgumentException("give running or stopped");
    };
  }
}
