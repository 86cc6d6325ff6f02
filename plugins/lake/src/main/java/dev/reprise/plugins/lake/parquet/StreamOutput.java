package dev.reprise.plugins.lake.parquet;

import java.io.OutputStream;
import org.apache.commons.io.output.CountingOutputStream;
import org.apache.parquet.io.DelegatingPositionOutputStream;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;

/** A stream, as the new file that Parquet's library writes. */
final class StreamOutput extends DelegatingPositionOutputStream implements OutputFile {
  StreamOutput(OutputStream out) {
    super(new CountingOutputStream(out));
  }

  @Override
  public long getPos() {
    return ((CountingOutputStream) getStream()).getByteCount();
  }

  @Override
  public PositionOutputStream create(long blockBytes) {
    return this;
  }

  @Override
  public PositionOutputStream createOrOverwrite(long blockBytes) {
    return this;
  }

  @Override
  public boolean supportsBlockSize() {
    return false;
  }

  @Override
  public long defaultBlockSize() {
    return 0;
  }
}
