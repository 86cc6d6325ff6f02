/** What each kind of keyed operator does with one event. */
package dev.reprise.engine.operator;
