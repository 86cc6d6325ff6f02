package dev.reprise.client;

import java.util.Map;

/**
 * What an operator says about a pipeline whose store may have lost history.
 *
 * @param outputs new places, which also get what was committed and not yet published
 * @param inputs new options of inputs, such as the files to give up
 * @param republish whether a place may get again what a lost history wrote there
 * @param inputsWhole whether followed folders still hold every file that came since the backup
 * @param moved whether the store has lost nothing, as it was copied after its last node had stopped
 */
public record RestoreChoice(
    Map<String, String> outputs,
    Map<String, String> inputs,
    boolean republish,
    boolean inputsWhole,
    boolean moved,
    TableChoice tables) {
  public static final RestoreChoice NONE =
      new RestoreChoice(Map.of(), Map.of(), false, false, false);

  public RestoreChoice {
    if (moved
        && (republish
            || inputsWhole
            || !tables.equals(TableChoice.USUAL)
            || !outputs.isEmpty()
            || !inputs.isEmpty())) {
      throw new IllegalArgumentException(
          "--moved says that nothing was lost, so it goes with no other choice");
    }
  }

  public RestoreChoice(
      Map<String, String> outputs,
      Map<String, String> inputs,
      boolean republish,
      boolean inputsWhole,
      boolean moved) {
    this(outputs, inputs, republish, inputsWhole, moved, TableChoice.USUAL);
  }
}
