/** Reads and writes records as lines of JSON. */
package dev.reprise.data.json;
