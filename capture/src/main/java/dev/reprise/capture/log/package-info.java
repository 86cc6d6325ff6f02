/** The format of a task's log and of its index. */
package dev.reprise.capture.log;
