/** The shared store's contract, and a directory that keeps it. */
package dev.reprise.store;
