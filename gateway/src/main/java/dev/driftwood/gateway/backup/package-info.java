/** What the commands {@code backup}, {@code restore} and {@code undelete} need of a cluster, beyond S3. */
package dev.driftwood.gateway.backup;
