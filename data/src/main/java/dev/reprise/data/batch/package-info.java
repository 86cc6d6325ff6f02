/**
 * The layout of a batch of records between two operators: rows of words in memory, and packed
 * columns on a channel and in a log.
 */
package dev.reprise.data.batch;
