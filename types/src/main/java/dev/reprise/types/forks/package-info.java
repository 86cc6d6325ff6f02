/** Tells which objects of a record a branch of a fork changed. */
package dev.reprise.types.forks;
