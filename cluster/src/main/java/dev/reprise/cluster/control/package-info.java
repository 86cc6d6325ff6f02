/** Elects the controller, places pipelines, and runs each node's roles on one thread. */
package dev.reprise.cluster.control;
