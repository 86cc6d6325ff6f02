package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.console.QuantityText;
import dev.reprise.protocol.access.AccessLog;
import dev.reprise.protocol.access.AccessToken;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.protocol.access.RoleGrant;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = {
      "Create, list, revoke or reinstate tokens.",
      "A token's holder sets $REPRISE_TOKEN, and gives reprise://HOST:PORT of a node as the store."
    },
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.ListAll.class,
      TokenCommand.Revoke.class,
      TokenCommand.Reinstate.class
    })
public final class TokenCommand {
  static Keyring keyringOf(Store store) throws IOException {
    try {
      return new Keyring(store);
    } catch (NoSuchFileException e) {
      throw new IOException("no node has ever used " + store.url(), e);
    }
  }

  @Command(
      name = "create",
      description = "Make a token, and print it.",
      footer = {
        "",
        "Example:",
        "  reprise token create ana --role captures:eta- --role operate:eta- --role status"
      })
  static final class Create implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "Whose it is, for the access log.")
    String name;

    @Option(
        names = "--role",
        required = true,
        paramLabel = "ROLE[:PREFIX]",
        description =
            "status, captures, operate or deploy, over the pipelines whose names start so. Default:"
                + " over all.")
    List<String> roles;

    @Mixin StoreOption storeOption;

    @Override
    public Integer call() throws IOException, InterruptedException {
      List<RoleGrant> grants = roles.stream().map(RoleGrant::parse).toList();
      try (Store store = storeOption.open()) {
        Terminal.print(keyringOf(store).create(name, grants).text());
        AccessLog.noteAdministration(store, "create the token of " + name + ", with " + grants);
      }
      return Exit.OK;
    }
  }

  @Command(name = "list", description = "List the tokens and their roles.")
  static final class ListAll implements Callable<Integer> {
    record Row(String name, List<String> roles, long madeMillis, boolean suspended) {
      @Override
      public String toString() {
        return "%s  %s  since %s%s"
            .formatted(
                name,
                String.join(" ", roles),
                QuantityText.time(madeMillis),
                suspended ? "  suspended by a restore" : "");
      }
    }

    @Mixin StoreOption storeOption;
    @Mixin FormatOption format;

    @Override
    public Integer call() throws IOException {
      try (Store store = storeOption.open()) {
        Keyring keys = keyringOf(store);
        for (AccessToken token :
            Stream.concat(keys.tokens().stream(), keys.suspended().stream()).toList()) {
          Terminal.print(
              format.of(
                  new Row(
                      token.name(),
                      token.grants().stream().map(RoleGrant::toString).toList(),
                      token.madeMillis(),
                      keys.suspended().contains(token))));
        }
      }
      return Exit.OK;
    }
  }

  @Command(name = "revoke", description = "End a token, also for commands that are running.")
  static final class Revoke implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", description = "Whose it is.")
    String name;

    @Mixin StoreOption storeOption;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (Store store = storeOption.open()) {
        keyringOf(store).revoke(name);
        Terminal.print("The token of " + name + " is revoked.");
        AccessLog.noteAdministration(store, "revoke the token of " + name);
      }
      return Exit.OK;
    }
  }

  @Command(
      name = "reinstate",
      description =
          "Make tokens valid again that a restore has suspended, if you did not revoke them after"
              + " the backup.")
  static final class Reinstate implements Callable<Integer> {
    @Parameters(paramLabel = "NAME", arity = "1..*", description = "Whose they are.")
    List<String> names;

    @Mixin StoreOption storeOption;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (Store store = storeOption.open()) {
        Keyring keys = keyringOf(store);
        keys.suspendIfRestored(false);
        keys.reinstate(names);
        AccessLog.noteAdministration(store, "reinstate the tokens of " + names);
        Terminal.print("The tokens of " + String.join(", ", names) + " are valid.");
      }
      return Exit.OK;
    }
  }
}
