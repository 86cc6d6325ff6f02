/**
 * An output folder as it is stored: its claim, its hidden and shown parts, and its epochs' marks.
 */
package dev.reprise.connect.folder;
