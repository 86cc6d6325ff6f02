/** The memory in which logs and output wait for the store. */
package dev.reprise.capture.buffer;
