/** Tells which objects of a record are its own, and which of them a branch of a fork changed. */
package dev.reprise.types.forks;
