/** The one door through which events reach the clock, random values and lookups. */
package dev.reprise.effects;
