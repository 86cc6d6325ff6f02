package dev.reprise.bench;

/**
 * What a run cost, from submission to the last commit, over all of the engine's processes.
 *
 * @param gaps the epochs in which an operator that was to be recorded was not
 */
record Figures(double wallSeconds, double cpuSeconds, long peakRssMib, long gaps) {}
