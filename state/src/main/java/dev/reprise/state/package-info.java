/** A task's keyed state: its layers, snapshots, cache and compaction. */
package dev.reprise.state;
