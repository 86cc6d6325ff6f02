/** Lists, maps and timers that are too large to rewrite whole, as trees of parts. */
package dev.reprise.state.collection;
