/** SQL's scalar functions and casts, which give the results that Flink's do. */
package dev.reprise.sql.runtime.functions;
