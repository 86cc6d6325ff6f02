/** Finds the source or sink that a URL names. */
package dev.reprise.connect;
