/**
 * Output folders whose files cover many epochs, and may be partitioned or in a plug-in's format.
 */
package dev.reprise.connect.rolling;
