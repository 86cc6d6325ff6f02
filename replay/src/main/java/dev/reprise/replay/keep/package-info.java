/** Shrinks a bundle into a regression test. */
package dev.reprise.replay.keep;
