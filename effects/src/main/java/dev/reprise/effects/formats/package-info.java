/** Reaches the parts of the JDK's formats that their ordinary calls don't. */
package dev.reprise.effects.formats;
