/** Copies of a store that are whole, and checks that a copy is. */
package dev.reprise.store.backup;
