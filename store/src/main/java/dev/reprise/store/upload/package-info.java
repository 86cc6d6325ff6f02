/** A node's queue of writes to the store, where state and output go before logs. */
package dev.reprise.store.upload;
