/** The deterministic tasks, which production, replay and the test kit all drive. */
package dev.reprise.engine.task;
