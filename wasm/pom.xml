<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.driftwood</groupId>
    <artifactId>driftwood</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>driftwood-wasm</artifactId>

  <properties>
    <endive.version>1.1.0</endive.version>
  </properties>

  <dependencies>
    <dependency><groupId>dev.driftwood</groupId><artifactId>driftwood-testing</artifactId></dependency>
    <dependency><groupId>com.google.protobuf</groupId><artifactId>protobuf-java</artifactId></dependency>
    <dependency><groupId>run.endive</groupId><artifactId>compiler</artifactId><version>${endive.version}</version></dependency>
    <dependency><groupId>run.endive</groupId><artifactId>runtime</artifactId><version>${endive.version}</version></dependency>
    <dependency><groupId>org.ow2.asm</groupId><artifactId>asm-tree</artifactId><version>9.10.1</version></dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin><groupId>io.github.ascopes</groupId><artifactId>protobuf-maven-plugin</artifactId></plugin>
    </plugins>
  </build>
</project>
