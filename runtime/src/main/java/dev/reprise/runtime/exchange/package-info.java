/** Channels between tasks, with their credit, barriers and watermarks. */
package dev.reprise.runtime.exchange;
