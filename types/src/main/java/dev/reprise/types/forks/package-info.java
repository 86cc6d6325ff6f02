/** Tells which tables a fork shares, and which objects of a record a branch changed. */
package dev.reprise.types.forks;
