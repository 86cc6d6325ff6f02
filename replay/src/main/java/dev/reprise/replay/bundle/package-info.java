/** The file that a bundle is stored in. */
@NullMarked
package dev.reprise.replay.bundle;

import org.jspecify.annotations.NullMarked;
