/** What the engine tells the API's own classes. Pipelines must not use it. */
@org.jspecify.annotations.NullMarked
package dev.reprise.api.internal;
