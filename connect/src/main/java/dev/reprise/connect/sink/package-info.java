/** Stages output, and hands committed output to sinks. */
package dev.reprise.connect.sink;
