/** Carries stored state over to changed code. */
package dev.reprise.engine.upgrade;
