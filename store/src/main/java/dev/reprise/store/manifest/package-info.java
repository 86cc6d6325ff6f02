/** A pipeline's manifest: its entries, summaries and the names of its objects. */
package dev.reprise.store.manifest;
