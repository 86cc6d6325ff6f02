/** Copies the table of an output with a key, and puts it back as it was after an epoch. */
@NullMarked
package dev.reprise.connect.rewind;

import org.jspecify.annotations.NullMarked;
