/** Tries changed code on recorded epochs. */
package dev.reprise.replay.trial;
