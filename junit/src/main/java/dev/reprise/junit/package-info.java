/** Runs a production incident as a test. Start at {@link dev.reprise.junit.Incident}. */
@NullMarked
package dev.reprise.junit;

import org.jspecify.annotations.NullMarked;
