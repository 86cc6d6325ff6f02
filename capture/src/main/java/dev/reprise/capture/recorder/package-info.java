/** Writes tasks' logs to the store without ever making a task wait. */
package dev.reprise.capture.recorder;
