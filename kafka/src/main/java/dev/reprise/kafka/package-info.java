/** Kafka's source and its exactly-once sink. */
package dev.reprise.kafka;
