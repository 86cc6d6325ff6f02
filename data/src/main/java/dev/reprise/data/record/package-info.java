/** The layouts of a batch's records, of keys and of messages. */
package dev.reprise.data.record;
