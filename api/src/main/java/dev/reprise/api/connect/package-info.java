/** Sources and sinks. Start at {@link dev.reprise.api.connect.Connector}. */
@NullMarked
package dev.reprise.api.connect;

import org.jspecify.annotations.NullMarked;
