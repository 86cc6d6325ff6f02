/** Loads a pipeline's classes, and finds or redirects their calls that would not replay. */
package dev.reprise.effects.code;
