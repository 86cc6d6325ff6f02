/** Records all that was read of a followed folder, by which a file is known if it comes back. */
package dev.reprise.connect.ledger;
