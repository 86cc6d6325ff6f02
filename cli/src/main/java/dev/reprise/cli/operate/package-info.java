/** The commands that submit, change and watch pipelines. */
package dev.reprise.cli.operate;
