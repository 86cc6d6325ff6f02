/** The shared store on S3. */
package dev.reprise.s3;
