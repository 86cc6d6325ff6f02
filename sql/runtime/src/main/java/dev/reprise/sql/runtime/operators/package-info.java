/**
 * SQL's stateful operators, each written once on the public API. Generated code gives them its
 * records and expressions, and Java pipelines may call them too.
 */
package dev.reprise.sql.runtime.operators;
