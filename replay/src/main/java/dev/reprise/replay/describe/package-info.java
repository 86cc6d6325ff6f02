/** Shows recorded bytes, and differences between them, to a reader. */
package dev.reprise.replay.describe;
