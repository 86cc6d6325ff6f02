/** Lists a bundle's events, and stops at one. */
package dev.reprise.incident.show;
